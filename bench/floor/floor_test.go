//go:build linux

package main

import (
	"os"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestMain(m *testing.M) {
	if os.Getenv(identityVariable) != "" {
		main()
		return
	}
	m.Run()
}

// The generator compares every byte, so a latency stands for a correct response.
func TestEveryPathServesEveryClass(t *testing.T) {
	for _, flags := range []string{"--cold-path owner --tls", "--cold-path candidate", "--cold-path rotation"} {
		t.Run(flags, func(t *testing.T) {
			const load = " --rate 2000 --miss 0.3 --cold 0.3 --warm-up 0s --duration 200ms --hot-videos 50 --connections 4"
			arguments := strings.Fields(flags + load)
			parsed, err := parseOptions(arguments)
			testsupport.RequireSuccess(t, err)
			measured, err := measureFloor(parsed, arguments)
			testsupport.RequireSuccess(t, err)
			for class, latencies := range measured.latencies {
				if len(latencies) == 0 || measured.cpuTime <= 0 {
					t.Errorf("class=%d responseCount=%d cpuTime=%v", class, len(latencies), measured.cpuTime)
				}
			}
		})
	}
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for _, flags := range []string{"--cold-path vote", "--miss 0.6 --cold 0.6", "--rate 0", "--hot-videos 0", "extra"} {
		arguments := strings.Fields(flags)
		if _, err := parseOptions(arguments); err == nil || !strings.Contains(err.Error(), arguments[0]) {
			t.Errorf("flags=%q err=%v, expected an error that names %s", flags, err, arguments[0])
		}
	}
}
