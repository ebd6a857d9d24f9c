//go:build race

package diskstore_test

import "flag"

// The race detector turns on Pebble's invariant checks, which make it about fifty times slower.
// The exhaustive tests then take samples.
const isRaceBuild = true

func init() {
	if err := flag.Set("rapid.checks", "5"); err != nil {
		panic(err)
	}
}
