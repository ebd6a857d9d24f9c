package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/platform/commandline"
	"github.com/coralreel/coralreel/internal/s3/index"
)

// locatedExtent is an element of the output of `locate --json`. The bytes of one without an ID are in the index.
type locatedExtent struct {
	ID          string `json:"id,omitempty"`
	OffsetBytes int64  `json:"offset_bytes"`
	SizeBytes   int64  `json:"size_bytes"`
}

func newLocateCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "locate BUCKET KEY",
		Short: "Print the IDs of the videos that hold an object's bytes",
		Long: `Print the IDs of the videos that hold an object's bytes, one per line and in the object's order.

An ID lets anyone read its video, whatever the bucket's policy. Copies of the object share its videos.
An object or part of up to 4 KiB is stored in the index, and has no ID. The object can also be written
as one argument, s3://BUCKET/KEY.`,
		Example: "  coralreel-s3 locate videos v/42/source.mp4\n  coralreel-s3 locate s3://videos/v/42/source.mp4 --json",
		Args:    cobra.RangeArgs(1, 2),
	}
	printResult := addResultPrinter(command)
	return flags.setIndexAction(command, func(command *cobra.Command, arguments []string, names *index.Index) error {
		bucketName, key, err := parseObjectName(arguments)
		if err != nil {
			return err
		}
		object, err := names.Lookup(command.Context(), bucketName, key)
		if err != nil {
			return fmt.Errorf("bucket=%q key=%q: %w", bucketName, key, err)
		}
		located := []locatedExtent{}
		var ids []string
		var offsetBytes, inlineBytes int64
		for _, extent := range object.Extents {
			located = append(located, locatedExtent{extent.VideoID, offsetBytes, extent.SizeBytes})
			offsetBytes += extent.SizeBytes
			if extent.VideoID == "" {
				inlineBytes += extent.SizeBytes
			} else {
				ids = append(ids, extent.VideoID)
			}
		}
		if inlineBytes > 0 || len(ids) == 0 {
			fmt.Fprintf(command.ErrOrStderr(), "coralreel-s3: inlineBytes=%d of sizeBytes=%d are in the index, and have no video ID\n",
				inlineBytes, object.SizeBytes)
		}
		return printResult(map[string]any{"extents": located}, strings.Join(ids, "\n"))
	})
}

// parseObjectName reads BUCKET KEY, or s3://BUCKET/KEY.
func parseObjectName(arguments []string) (bucketName, key string, err error) {
	if len(arguments) == 2 {
		bucketName = parseBucketName(arguments[0])
		key, err = parseObjectKey(bucketName, arguments[1])
	} else if path, isURL := strings.CutPrefix(arguments[0], "s3://"); isURL {
		bucketName, key, _ = strings.Cut(path, "/")
	}
	if err == nil && key == "" {
		err = commandline.NewUsageError("arguments=%q name no object: pass BUCKET KEY, or s3://BUCKET/KEY", arguments)
	}
	return bucketName, key, err
}
