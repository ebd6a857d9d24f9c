package main

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/client"
)

// A delete is one round trip between regions, so its rate follows the concurrency. Nodes do not pace deletes,
// so the default is the highest measured value that kept reads within their limits: see journal/audit-lines.md.
const (
	defaultDeleteConcurrency = 64
	maxDeleteConcurrency     = 4096
)

// videoChange is what the commands delete, restore, block and unblock share.
type videoChange struct {
	command *cobra.Command
	flags   *clientFlags
	// participle, such as "deleted", is also the key of a video's outcome under --json.
	participle  string
	noun        string // as in videoBatch
	concurrency int
}

func newVideoChange(command *cobra.Command, participle, noun string) *videoChange {
	command.Args = cobra.MinimumNArgs(1)
	return &videoChange{command: command, flags: addClientFlags(command), participle: participle, noun: noun, concurrency: 1}
}

func (change *videoChange) addConcurrencyFlag() {
	change.command.Flags().IntVarP(&change.concurrency, "concurrency", "j", defaultDeleteConcurrency,
		"most simultaneous requests; above the default, only while their latency does not rise")
}

// collectIDs checks the whole command line before the first change.
func (change *videoChange) collectIDs(arguments []string) ([]string, error) {
	if change.concurrency < 1 || change.concurrency > maxDeleteConcurrency {
		return nil, newUsageError("--concurrency=%d must be from 1 to %d", change.concurrency, maxDeleteConcurrency)
	}
	return collectVideoIDs(arguments, change.command.InOrStdin(), "stdin has no ID, so nothing was "+change.participle)
}

func (change *videoChange) runInParallel(ids []string, changeVideo func(*client.Client, context.Context, string) error) error {
	return change.runBatch(ids, func(ctx context.Context, cluster *client.Client, index int) error {
		return changeVideo(cluster, ctx, ids[index])
	})
}

// runBatch calls changeVideo for each index of ids, and prints the outcomes in order.
func (change *videoChange) runBatch(ids []string, changeVideo func(ctx context.Context, cluster *client.Client, index int) error) error {
	cluster, err := change.flags.newClient(true)
	if err != nil {
		return err
	}
	defer cluster.Close()
	batch := newChangeBatch(len(ids), change.concurrency, func(ctx context.Context, index int) error { return changeVideo(ctx, cluster, index) })
	batch.noun, batch.errorOutput = change.noun, change.command.ErrOrStderr()
	batch.printResult = func(index int, failure error) error { return change.printOutcome(ids[index], failure) }
	return batch.run(change.command.Context())
}

func (change *videoChange) printOutcome(id string, failure error) error {
	if !change.flags.isJSON {
		return nil
	}
	line := fmt.Appendf(nil, `{"id":%q,%q:%t`, id, change.participle, failure == nil) // Both strings are plain ASCII.
	if failure != nil {
		message, _ := json.Marshal(failure.Error()) // It cannot fail on a string.
		line = fmt.Appendf(line, `,"error":%s`, message)
	}
	_, err := fmt.Fprintf(change.command.OutOrStdout(), "%s}\n", line)
	return err
}

// newChangeBatch returns a batch without its noun and its outputs. It exceeds defaultDeleteConcurrency only while the cluster keeps up.
func newChangeBatch(count, concurrency int, changeVideo func(ctx context.Context, index int) error) videoBatch {
	window := newRequestWindow(min(concurrency, defaultDeleteConcurrency), concurrency)
	return videoBatch{count: count, concurrency: concurrency, execute: func(ctx context.Context, index int) error {
		return window.runRequest(ctx, func() error { return changeVideo(ctx, index) })
	}}
}
