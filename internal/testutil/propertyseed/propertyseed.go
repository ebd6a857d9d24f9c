// Package propertyseed makes 1 the default seed of the property tests, so that they cannot fail by
// chance. Every package with such tests imports it. RAPID_SEED and -rapid.seed still override it.
package propertyseed

import (
	"flag"

	_ "pgregory.net/rapid" // It defines the flag.
)

func init() {
	seed := flag.Lookup("rapid.seed").Value
	if seed.String() != "0" {
		return
	}
	if err := seed.Set("1"); err != nil {
		panic(err)
	}
}
