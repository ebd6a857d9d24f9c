package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
)

const (
	// cleanupTimeout is how long a command may run without reporting a result, after an interrupt has canceled its requests.
	cleanupTimeout      = 3 * time.Second
	blockedWriteTimeout = time.Second
)

var errOutputBlocked = errors.New("the output is still blocked after an interrupt")

// reportedResultCount counts the results of this process's videoBatch.
var reportedResultCount atomic.Int64

// exitAfterInterrupt bounds the time after an interrupt for the commands whose output can fill a pipe, because no context
// ends a blocked write. It prints nothing: standard error may be the same pipe. It returns the command's context.
func exitAfterInterrupt(ctx context.Context, root *cobra.Command, arguments []string) context.Context {
	var gracePeriod time.Duration
	switch command, _, err := root.Find(arguments); {
	case err != nil || command.Parent() != root:
		return ctx
	case command.Name() == "upload":
		// A lost terminal or a closed output must not kill the process before it has recorded the uploads in progress.
		ctx, _ = notifyOnHangup(ctx)
		gracePeriod = interruptGracePeriod
	case command.Name() == "download":
		ctx, _ = notifyOnSIGHUP(ctx) // The command then removes its temporary file.
	case command.GroupID != "Operations" && !slices.Contains([]string{"list", "delete"}, command.Name()):
		return ctx
	}
	context.AfterFunc(ctx, func() {
		time.Sleep(gracePeriod)
		for previousCount := int64(-1); previousCount != reportedResultCount.Load(); time.Sleep(cleanupTimeout) {
			previousCount = reportedResultCount.Load()
		}
		os.Exit(exitFailure)
	})
	return ctx
}

// interruptibleWriter abandons a write that blocks for blockedWriteTimeout after ctx has ended. No write may follow that one.
type interruptibleWriter struct {
	ctx    context.Context
	output io.Writer
}

func (writer interruptibleWriter) Write(data []byte) (int, error) {
	var byteCount int
	var err error
	data, finished := bytes.Clone(data), make(chan struct{})
	go func() {
		defer close(finished)
		byteCount, err = writer.output.Write(data)
	}()
	select {
	case <-finished:
	case <-writer.ctx.Done():
		select {
		case <-finished:
		case <-time.After(blockedWriteTimeout):
			return 0, errOutputBlocked
		}
	}
	return byteCount, err
}
