package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/textinput"
)

// A delete is one round trip between regions, so its rate follows the concurrency. Nodes do not pace deletes,
// so the default is the highest measured value that kept reads within their limits: see journal/audit-lines.md.
const (
	defaultDeleteConcurrency = 64
	maxDeleteConcurrency     = 4096
)

type deleteResult struct {
	ID        string `json:"id"`
	IsDeleted bool   `json:"deleted"`
	Error     string `json:"error,omitempty"`
}

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete ID|URL|-...",
		Short: "Delete videos permanently",
		Long: `Delete videos permanently. The command succeeds once every deletion is durable;
connected nodes stop serving the videos within 5 s. Deleting a video again also
succeeds. It needs a delete or admin token, whose name the nodes' audit lines record.

The argument - reads one ID or URL per line from stdin, and skips lines that start
with #. If one is malformed, nothing is deleted. The same holds if one belongs to the
S3 gateway: delete its object through S3 instead.`,
		Example: `  coralreel delete "$ID"
  coralreel delete --json - < takedowns.txt`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := addClientFlags(command)
	concurrency := command.Flags().IntP("concurrency", "j", defaultDeleteConcurrency,
		"most simultaneous deletions; above the default, only while their latency does not rise")
	command.Flags().BoolVar(&flags.deletesS3Videos, "force-s3", false,
		"also delete videos of the S3 gateway, although objects or the index may need them")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runDelete(command, flags, arguments, *concurrency)
	}
	return command
}

func runDelete(command *cobra.Command, flags *clientFlags, arguments []string, concurrency int) error {
	if concurrency < 1 || concurrency > maxDeleteConcurrency {
		return newUsageError("--concurrency=%d must be from 1 to %d", concurrency, maxDeleteConcurrency)
	}
	ids, err := collectVideoIDs(arguments, command.InOrStdin(), "stdin has no ID, so nothing was deleted")
	if err != nil {
		return err
	}
	if !flags.deletesS3Videos {
		if err := refuseS3Videos(ids); err != nil {
			return err
		}
	}
	cluster, err := flags.newClient(true)
	if err != nil {
		return err
	}
	defer cluster.Close()
	batch := newDeleteBatch(len(ids), concurrency, func(ctx context.Context, index int) error { return cluster.Delete(ctx, ids[index]) })
	batch.errorOutput = command.ErrOrStderr()
	batch.printResult = func(index int, failure error) error {
		if !flags.isJSON {
			return nil
		}
		result := deleteResult{ID: ids[index], IsDeleted: failure == nil}
		if failure != nil {
			result.Error = failure.Error()
		}
		return flags.printLine(command.OutOrStdout(), result, "")
	}
	return batch.run(command.Context())
}

// newDeleteBatch returns a batch without its outputs. It exceeds defaultDeleteConcurrency only while the cluster keeps up.
func newDeleteBatch(count, concurrency int, deleteVideo func(ctx context.Context, index int) error) videoBatch {
	window := newRequestWindow(min(concurrency, defaultDeleteConcurrency), concurrency)
	return videoBatch{noun: "deletions", count: count, concurrency: concurrency, execute: func(ctx context.Context, index int) error {
		return window.runRequest(ctx, func() error { return deleteVideo(ctx, index) })
	}}
}

// refuseS3Videos precedes the first deletion. Nodes refuse these videos too, but only one at a time.
func refuseS3Videos(ids []string) error {
	for _, text := range ids {
		if id, err := videoid.Parse(text); err == nil && id.GetMediaType().IsS3() {
			return newUsageError("nothing was deleted, because video %s belongs to the S3 gateway: delete its object through S3, "+
				"or pass --force-s3 to destroy it although an object or the index may need it", id.GetLabel())
		}
	}
	return nil
}

// collectVideoIDs returns the IDs in arguments, in which "-" stands for the lines of input.
func collectVideoIDs(arguments []string, input io.Reader, emptyMessage string) (ids []string, err error) {
	for _, argument := range arguments {
		if argument == "-" {
			ids, err = appendInputIDs(ids, input)
		} else {
			ids, err = appendVideoID(ids, argument)
		}
		if err != nil {
			return nil, err
		}
	}
	if len(ids) == 0 {
		return nil, newUsageError("%s", emptyMessage)
	}
	return ids, nil
}

func appendVideoID(ids []string, text string) ([]string, error) {
	video, err := parseVideoArgument(text)
	return append(ids, video.ID), err
}

// appendInputIDs ignores blank lines, comments and the quotes around an ID.
func appendInputIDs(ids []string, input io.Reader) (_ []string, err error) {
	lines := bufio.NewScanner(textinput.NewReader(input))
	lineNumber := 1
	for ; lines.Scan(); lineNumber++ {
		text := textinput.TrimText(lines.Text())
		if text == "" || text[0] == '#' {
			continue
		}
		ids, err = appendVideoID(ids, strings.Trim(text, `"'`))
		if err != nil {
			return nil, fmt.Errorf("line %d of stdin: %w", lineNumber, err)
		}
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("read line %d of stdin: %w", lineNumber, err)
	}
	return ids, nil
}
