package main

import (
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"
)

// cleanupTimeout is how long a command may run after an interrupt has canceled its requests.
const cleanupTimeout = 3 * time.Second

// exitAfterInterrupt bounds the time after ctx ends for the commands whose output can fill a pipe, because
// no context ends a blocked write. It prints nothing: standard error may be the same pipe.
func exitAfterInterrupt(ctx context.Context, root *cobra.Command, arguments []string) {
	command, _, err := root.Find(arguments)
	if err != nil {
		return // The execution reports it.
	}
	timeout, isBounded := map[string]time.Duration{
		"coralreel download": cleanupTimeout, "coralreel list": cleanupTimeout, "coralreel delete": cleanupTimeout,
		"coralreel upload": interruptGracePeriod + cleanupTimeout,
	}[command.CommandPath()]
	if command.GroupID == "Operations" {
		timeout, isBounded = cleanupTimeout, true
	}
	if isBounded {
		context.AfterFunc(ctx, func() { time.AfterFunc(timeout, func() { os.Exit(exitFailure) }) })
	}
}
