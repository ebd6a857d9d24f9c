package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/platform/commandline"
	"github.com/coralreel/coralreel/internal/platform/endpointurl"
	"github.com/coralreel/coralreel/internal/s3/access"
	"github.com/coralreel/coralreel/internal/s3/index"
	"github.com/coralreel/coralreel/internal/s3/protocol"
)

func newBucketCommand(flags *globalFlags) *cobra.Command {
	command := commandline.NewGroupCommand("bucket", "Show a bucket's usage, and configure its reads",
		newUsageCommand(flags), newReadKeyCommand(flags), newSignCommand(flags), newRedirectCommand(flags),
		newStaleCommand(flags))
	command.Example = "  coralreel-s3 bucket usage"
	return command
}

// parseBucketName also accepts the spelling s3://BUCKET/ of the AWS CLI.
func parseBucketName(argument string) string {
	return strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(argument), "s3://"), "/")
}

func findBucket(ctx context.Context, names *index.Index, argument string) (*index.Bucket, error) {
	bucket, err := names.GetBucket(ctx, parseBucketName(argument))
	if err != nil {
		return nil, fmt.Errorf("bucket=%q: %w", argument, err)
	}
	return bucket, nil
}

func newUsageCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "usage [BUCKET]",
		Short:   "Count the objects, the parts of unfinished uploads, and their bytes",
		Example: "  coralreel-s3 bucket usage\n  coralreel-s3 bucket usage videos --json",
		Args:    cobra.MaximumNArgs(1),
	}
	printResult := addResultPrinter(command)
	return flags.setIndexAction(command, func(command *cobra.Command, arguments []string, names *index.Index) error {
		buckets, err := names.ListBuckets(command.Context())
		if len(arguments) == 1 {
			buckets = make([]*index.Bucket, 1)
			buckets[0], err = findBucket(command.Context(), names, arguments[0])
		}
		if err != nil {
			return err
		}
		usages := map[string]index.Usage{}
		lines := []string{"BUCKET\tOBJECTS\tBYTES\tPARTS\tPART BYTES"}
		for _, bucket := range buckets {
			usage, err := names.GetUsage(command.Context(), bucket.Name)
			if err != nil {
				return err
			}
			usages[bucket.Name] = usage
			lines = append(lines, fmt.Sprintf("%s\t%d\t%d\t%d\t%d",
				bucket.Name, usage.ObjectCount, usage.ObjectBytes, usage.PartCount, usage.PartBytes))
		}
		return printResult(usages, strings.Join(lines, "\n"))
	})
}

func newReadKeyCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "read-key BUCKET",
		Short:   "Print the key with which an application signs read URLs",
		Example: "  coralreel-s3 bucket read-key videos\n  coralreel-s3 bucket read-key videos --rotate",
		Args:    cobra.ExactArgs(1),
	}
	shouldRotate := command.Flags().
		Bool("rotate", false, "generate a new key; the previous one stays valid until the next rotation")
	printResult := addResultPrinter(command)
	return flags.setIndexAction(command, func(command *cobra.Command, arguments []string, names *index.Index) error {
		bucket, err := findBucket(command.Context(), names, arguments[0])
		if err != nil {
			return err
		}
		values := index.BucketSettings{ReadKeys: bucket.ReadKeys}
		if *shouldRotate {
			values.ReadKeys = access.RotateReadKeys(values.ReadKeys)
			update := &index.UpdateBucket{Name: bucket.Name, Fields: index.FieldReadKeys, Settings: values}
			if _, err := names.Submit(command.Context(), index.Request{UpdateBucket: update}); err != nil {
				return err
			}
		}
		readKey := string(values.ReadKeys[0])
		return printResult(map[string]string{"read_key": readKey}, readKey)
	})
}

func newSignCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "sign BUCKET KEY",
		Short:   "Print the path of a URL that reads an object, or a whole directory, until it expires",
		Example: "  coralreel-s3 bucket sign videos v/42/master.m3u8 --prefix v/42/ --expires-in 6h",
		Args:    cobra.ExactArgs(2),
	}
	prefix := command.Flags().
		String("prefix", "", "also allow every key that starts with `PREFIX`, which ends with a slash")
	lifetime := command.Flags().Duration("expires-in", time.Hour, "lifetime of the URL")
	printResult := addResultPrinter(command)
	return flags.setIndexAction(command, func(command *cobra.Command, arguments []string, names *index.Index) error {
		if *lifetime < time.Second {
			return commandline.NewUsageError("--expires-in=%s must be at least 1s", *lifetime)
		}
		bucket, err := findBucket(command.Context(), names, arguments[0])
		if err != nil {
			return err
		}
		key := arguments[1]
		path, err := access.SignReadPath(
			bucket.ReadKeys[0],
			access.ReadPath{
				Bucket:    bucket.Name,
				Key:       key,
				Prefix:    cmp.Or(*prefix, key),
				ExpiresAt: time.Now().Add(*lifetime),
			},
		)
		if err != nil {
			return commandline.NewUsageError("%w", err)
		}
		return printResult(map[string]string{"path": path}, path)
	})
}

func newRedirectCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "redirect BUCKET nodes|URL|off",
		Short:   "Redirect signed reads of large objects to a node that stores them, or to the proxy at URL",
		Example: "  coralreel-s3 bucket redirect videos nodes\n  coralreel-s3 bucket redirect videos https://videos.example.com",
		Args:    cobra.ExactArgs(2),
	}
	return flags.setIndexAction(
		command,
		func(command *cobra.Command, arguments []string, names *index.Index) (err error) {
			update := &index.UpdateBucket{Name: parseBucketName(arguments[0]), Fields: index.FieldRedirectURL}
			switch target := strings.TrimSpace(arguments[1]); strings.ToLower(target) {
			case "off":
			case protocol.RedirectToNodes:
				update.Settings.RedirectURL = protocol.RedirectToNodes
			default:
				update.Settings.RedirectURL, err = endpointurl.Parse(target, false)
			}
			if err != nil {
				return commandline.NewUsageError("%w", err)
			}
			_, err = names.Submit(command.Context(), index.Request{UpdateBucket: update})
			return err
		},
	)
}

func newStaleCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "stale BUCKET DURATION|off",
		Short: "Keep serving a bucket for DURATION while the primary database is unreachable",
		Long: `Keep serving a bucket for DURATION while the primary database is unreachable.

Use it only if the bucket's keys are never overwritten: a gateway that is cut off from the primary can miss an
overwrite, a delete, or a change of the policy or the read key for that long.`,
		Example: "  coralreel-s3 bucket stale videos 10m\n  coralreel-s3 bucket stale videos off",
		Args:    cobra.ExactArgs(2),
	}
	return flags.setIndexAction(command, func(command *cobra.Command, arguments []string, names *index.Index) error {
		update := &index.UpdateBucket{Name: parseBucketName(arguments[0]), Fields: index.FieldStaleSeconds}
		if text := strings.ToLower(strings.TrimSpace(arguments[1])); text != "off" {
			duration, err := time.ParseDuration(text)
			if err != nil || duration < 0 || duration > 24*time.Hour {
				return commandline.NewUsageError("duration=%q is neither off nor a duration up to 24h, such as 10m", text)
			}
			update.Settings.StaleSeconds = int64(duration / time.Second)
		}
		_, err := names.Submit(command.Context(), index.Request{UpdateBucket: update})
		return err
	})
}
