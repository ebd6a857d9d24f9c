package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/platform/commandline"
	"github.com/coralreel/coralreel/internal/s3/access"
	"github.com/coralreel/coralreel/internal/s3/index"
	"github.com/coralreel/coralreel/internal/s3/index/model"
)

const accessKeyLength = 20

// indexAction is the body of a command that needs the open index.
type indexAction func(command *cobra.Command, arguments []string, names *index.Index) error

func (flags *globalFlags) setIndexAction(command *cobra.Command, action indexAction) *cobra.Command {
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runWithIndex(command, func(names *index.Index) error { return action(command, arguments, names) })
	}
	return command
}

// addResultPrinter adds --json to command. The returned function prints value with it, and the table text without it.
func addResultPrinter(command *cobra.Command) func(value any, text string) error {
	isJSON := command.Flags().Bool("json", false, "print JSON")
	return func(value any, text string) error {
		if *isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(value)
		}
		if text == "" {
			return nil
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, text)
		return table.Flush()
	}
}

func newKeyCommand(flags *globalFlags) *cobra.Command {
	command := commandline.NewGroupCommand("key", "Manage the access keys of applications",
		newKeyCreateCommand(flags), newKeyListCommand(flags), newKeyGrantCommand(flags), newKeyRevokeCommand(flags))
	command.Example = "  coralreel-s3 key create --description transcoder"
	return command
}

func newKeyCreateCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "create",
		Short:   "Create an access key without rights, and print its secret",
		Example: "  coralreel-s3 key create --description transcoder",
		Args:    cobra.NoArgs,
	}
	description := command.Flags().String("description", "", "`TEXT` that 'key list' shows")
	printResult := addResultPrinter(command)
	return flags.setIndexAction(command, func(command *cobra.Command, _ []string, names *index.Index) error {
		key := model.AccessKey{
			ID:          rand.Text()[:accessKeyLength],
			Secret:      rand.Text() + rand.Text(),
			Description: *description,
		}
		if _, err := names.Submit(
			command.Context(),
			model.Request{CreateAccessKey: &model.CreateAccessKey{AccessKey: key}},
		); err != nil {
			return err
		}
		return printResult(map[string]string{"access_key": key.ID, "secret_key": key.Secret},
			fmt.Sprintf("AWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s", key.ID, key.Secret))
	})
}

func newKeyListCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the access keys",
		Example: "  coralreel-s3 key list",
		Args:    cobra.NoArgs,
	}
	printResult := addResultPrinter(command)
	return flags.setIndexAction(command, func(command *cobra.Command, _ []string, names *index.Index) error {
		keys, err := names.ListAccessKeys(command.Context())
		if err != nil {
			return err
		}
		entries := []map[string]string{}
		lines := []string{"ACCESS KEY\tCREATED\tDESCRIPTION"}
		for _, key := range keys {
			createdAt := key.CreatedAt.UTC().Format(time.RFC3339)
			entries = append(
				entries,
				map[string]string{"access_key": key.ID, "created_at": createdAt, "description": key.Description},
			)
			lines = append(lines, fmt.Sprintf("%s\t%s\t%q", key.ID, createdAt, key.Description))
		}
		return printResult(map[string]any{"keys": entries}, strings.Join(lines, "\n"))
	})
}

func newKeyGrantCommand(flags *globalFlags) *cobra.Command {
	var grant access.Grant
	command := &cobra.Command{
		Use:     "grant ACCESS_KEY BUCKET",
		Short:   "Add rights of an access key to a bucket's policy",
		Example: "  coralreel-s3 key grant ACCESS_KEY videos --prefix incoming/ --read --write",
		Args:    cobra.ExactArgs(2),
	}
	command.Flags().StringVar(&grant.Prefix, "prefix", "", "limit the rights to the keys that start with `PREFIX`")
	command.Flags().BoolVar(&grant.CanRead, "read", false, "allow reading objects")
	command.Flags().BoolVar(&grant.CanWrite, "write", false, "allow creating and overwriting objects")
	command.Flags().BoolVar(&grant.CanDelete, "delete", false, "allow deleting objects")
	command.Flags().BoolVar(&grant.CanList, "list", false, "allow listing keys")
	command.MarkFlagsOneRequired("read", "write", "delete", "list")
	return flags.setIndexAction(command, func(command *cobra.Command, arguments []string, names *index.Index) error {
		loaded, err := flags.loadSettings()
		if err != nil {
			return err
		}
		grant.AccessKeyID = strings.TrimSpace(arguments[0])
		grant.Bucket = parseBucketName(arguments[1])
		if grant.Prefix, err = parseObjectKey(grant.Bucket, grant.Prefix); err != nil {
			return err
		}
		return access.Accounts{Index: names, RootAccessKey: loaded.RootAccessKey}.AddGrant(command.Context(), grant)
	})
}

func newKeyRevokeCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "revoke ACCESS_KEY [BUCKET]",
		Short:   "Delete an access key, or only remove its grants in one bucket",
		Example: "  coralreel-s3 key revoke ACCESS_KEY\n  coralreel-s3 key revoke ACCESS_KEY videos",
		Args:    cobra.RangeArgs(1, 2),
	}
	return flags.setIndexAction(command, func(command *cobra.Command, arguments []string, names *index.Index) error {
		accessKeyID := strings.TrimSpace(arguments[0])
		if len(arguments) == 1 {
			return deleteAccessKey(command.Context(), names, accessKeyID)
		}
		if _, err := names.GetAccessKey(command.Context(), accessKeyID); err != nil {
			return err
		}
		isStillNamed, err := access.Accounts{
			Index: names,
		}.RemoveGrants(
			command.Context(),
			accessKeyID,
			parseBucketName(arguments[1]),
		)
		if err == nil && isStillNamed {
			return errors.New(
				"a statement that 'key grant' did not write still names the key: replace the policy with PutBucketPolicy",
			)
		}
		return err
	})
}

// deleteAccessKey removes the grants even of a key that is gone, so that an interrupted call can be repeated.
func deleteAccessKey(ctx context.Context, names *index.Index, accessKeyID string) error {
	_, deletionErr := names.Submit(ctx, model.Request{DeleteAccessKey: &model.DeleteAccessKey{ID: accessKeyID}})
	buckets, err := names.ListBuckets(ctx)
	removalErr := access.Accounts{Index: names}.RemoveGrantsFromBuckets(ctx, accessKeyID, buckets)
	return errors.Join(deletionErr, err, removalErr)
}
