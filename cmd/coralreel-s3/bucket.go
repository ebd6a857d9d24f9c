package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/platform/commandline"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/endpointurl"
	"github.com/coralreel/coralreel/internal/s3/access"
	"github.com/coralreel/coralreel/internal/s3/index"
	"github.com/coralreel/coralreel/internal/s3/index/model"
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

// parseObjectKey reads a key or a prefix in bucketName. It also accepts the spelling s3://BUCKET/KEY, which a key
// that starts with a slash needs, because /KEY is usually meant as a path.
func parseObjectKey(bucketName, argument string) (string, error) {
	bucketURL := "s3://" + bucketName + "/"
	if key, isURL := strings.CutPrefix(argument, bucketURL); isURL {
		return key, nil
	}
	switch {
	case strings.HasPrefix(strings.ToLower(argument), "s3://"):
		return "", commandline.NewUsageError("key=%q does not start with %s", argument, bucketURL)
	case strings.HasPrefix(argument, "/"):
		return "", commandline.NewUsageError(
			"key=%q starts with a slash: omit it, or write %q if the keys really have one", argument, bucketURL+argument)
	default:
		return argument, nil
	}
}

// parseRedirectTarget returns a bucket's RedirectURL. A URL needs its scheme, or any word would be a host.
func parseRedirectTarget(argument string) (string, error) {
	target := strings.TrimSpace(argument)
	switch {
	case strings.EqualFold(target, "off"):
		return "", nil
	case strings.EqualFold(target, protocol.RedirectToNodes):
		return protocol.RedirectToNodes, nil
	case !strings.Contains(target, "://"):
		return "", errors.New("the target is not nodes, off, or a URL that starts with https:// or http://")
	default:
		return endpointurl.Parse(target, false)
	}
}

func findBucket(ctx context.Context, names *index.Index, argument string) (*model.Bucket, error) {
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
			buckets = make([]*model.Bucket, 1)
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
		values := model.BucketSettings{ReadKeys: bucket.ReadKeys}
		if *shouldRotate {
			values.ReadKeys = access.GenerateReadKeys()
			update := &model.UpdateBucket{Name: bucket.Name, Fields: model.FieldReadKeys, Settings: values}
			if _, err := names.Submit(command.Context(), model.Request{UpdateBucket: update}); err != nil {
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
	lifetime := new(time.Hour)
	command.Flags().Var((*config.DurationFlag)(lifetime), "expires-in", "lifetime of the URL")
	printResult := addResultPrinter(command)
	return flags.setIndexAction(command, func(command *cobra.Command, arguments []string, names *index.Index) error {
		if *lifetime < time.Second {
			return commandline.NewUsageError("--expires-in=%s must be at least 1s", *lifetime)
		}
		bucket, err := findBucket(command.Context(), names, arguments[0])
		if err != nil {
			return err
		}
		key, keyErr := parseObjectKey(bucket.Name, arguments[1])
		keyPrefix, prefixErr := parseObjectKey(bucket.Name, *prefix)
		if err := cmp.Or(keyErr, prefixErr); err != nil {
			return err
		}
		path, err := access.SignReadPath(
			bucket.ReadKeys[0],
			access.ReadPath{
				Bucket:    bucket.Name,
				Key:       key,
				Prefix:    cmp.Or(keyPrefix, key),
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
			update := &model.UpdateBucket{Name: parseBucketName(arguments[0]), Fields: model.FieldRedirectURL}
			update.Settings.RedirectURL, err = parseRedirectTarget(arguments[1])
			if err != nil {
				return commandline.NewUsageError("%w", err)
			}
			_, err = names.Submit(command.Context(), model.Request{UpdateBucket: update})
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
		update := &model.UpdateBucket{Name: parseBucketName(arguments[0]), Fields: model.FieldStaleSeconds}
		if text := strings.TrimSpace(arguments[1]); !strings.EqualFold(text, "off") {
			duration, err := config.ParseDuration(text)
			if err != nil || duration > 24*time.Hour {
				return commandline.NewUsageError("duration=%q is neither off nor a duration up to 24h, such as 10min", text)
			}
			update.Settings.StaleSeconds = int64(duration / time.Second)
		}
		_, err := names.Submit(command.Context(), model.Request{UpdateBucket: update})
		return err
	})
}
