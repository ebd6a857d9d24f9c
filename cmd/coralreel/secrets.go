package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/control/provision"
	"github.com/coralreel/coralreel/internal/platform/secrets"
)

// rotationStep is one `secrets` subcommand.
type rotationStep struct {
	name, summary string
	apply         func(*secrets.Authority) error // nil only reissues the credentials
	nextAction    string                         // what the operator does once every process has reloaded
}

type secretsFlags struct {
	outputDirectory string
	isJSON          bool
}

func newSecretsCommand() *cobra.Command {
	command := newGroupCommand("secrets", "Rotate tokens and certificates without downtime")
	command.Long = `Rotate tokens and certificates without downtime.

Each step changes the output directory of 'coralreel init', and rewrites the credentials
directory of every process in it, with a new key and certificate. Copy each to its machine
and send the process SIGHUP. Every process must have reloaded before the next step.

  tokens:  add-tokens, retire-tokens
  names:   issue-token, revoke-token
  CA:      add-ca, switch-ca, retire-ca

Commands that change the same output directory wait for each other.
The cluster key never changes, because every video ID depends on it.`
	command.Example = "  coralreel secrets renew\n  coralreel secrets add-tokens --output deployment"
	var flags secretsFlags
	command.PersistentFlags().StringVarP(&flags.outputDirectory, "output", "o", "deployment", "output `DIR` of 'coralreel init'")
	command.PersistentFlags().BoolVar(&flags.isJSON, "json", false, "print JSON")
	command.AddCommand(newEnableTLSCommand(&flags), newIssueTokenCommand(&flags), newRevokeTokenCommand(&flags), newListTokensCommand(&flags),
		newBrowserCACommand(&flags))
	for _, step := range []rotationStep{
		{"renew", "Give every process a new key and certificate", nil, ""},
		{"add-tokens", "Generate a new token of each kind and name, and keep the old ones valid", (*secrets.Authority).AddTokens,
			"Then give each client the first token of its name in authority/*.tokens, or else the first without a name,\n" +
				"and run 'coralreel secrets retire-tokens'."},
		{"retire-tokens", "Invalidate all but the newest token of each kind and name", (*secrets.Authority).RetireTokens, ""},
		{"rotate-read-url-keys", "Sign private URLs with the next key, and invalidate the oldest one",
			(*secrets.Authority).RotateReadURLKeys, "Then copy authority/read-url.keys to every S3 gateway, and send it SIGHUP."},
		{"rotate-upload-url-keys", "Sign upload URLs with the next key, and invalidate the oldest one", (*secrets.Authority).RotateUploadURLKeys, ""},
		{"rotate-callback-keys", "Add a key that signs upload callbacks, and invalidate the oldest one", (*secrets.Authority).RotateCallbackKeys,
			"Then give the callback's receiver the first key in authority/callback.keys."},
		{"add-ca", "Generate the next CA, and trust it besides the current one", (*secrets.Authority).AddCA,
			"Then give authority/ca.crt to every client, proxy and Prometheus that trusts the cluster's CA, and restart the\n" +
				"controllers one at a time, because etcd reads CA certificates only at start. Then run 'coralreel secrets switch-ca'."},
		{"switch-ca", "Sign every certificate with the next CA", (*secrets.Authority).SwitchCA,
			"Then run 'coralreel secrets retire-ca'."},
		{"retire-ca", "Stop trusting the previous CA", (*secrets.Authority).RetireCA,
			"Then restart every process, one machine at a time, to close connections that the previous CA authenticated."},
	} {
		command.AddCommand(&cobra.Command{
			Use: step.name, Short: step.summary, Args: cobra.NoArgs,
			Example: "  coralreel secrets " + step.name + " --output deployment",
			RunE:    func(command *cobra.Command, _ []string) error { return runRotationStep(command, step, flags) },
		})
	}
	return command
}

func runRotationStep(command *cobra.Command, step rotationStep, flags secretsFlags) error {
	issued, err := provision.RotateSecrets(flags.outputDirectory, step.apply)
	if err != nil {
		return err
	}
	instructions := fmt.Sprintf("Back up %s. Copy each directory above to its machine, and send the process SIGHUP.\n%s",
		provision.GetAuthorityDirectory(flags.outputDirectory), step.nextAction)
	return flags.printWritten(command.OutOrStdout(), issued, instructions)
}

// printWritten lists the directories that a command has written, and then what the operator does next.
func (flags secretsFlags) printWritten(output io.Writer, issued []provision.IssuedProcess, instructions string) error {
	if flags.isJSON {
		return json.NewEncoder(output).Encode(map[string]any{"processes": issued})
	}
	for _, process := range issued {
		fmt.Fprintln(output, process.Directory)
	}
	_, err := fmt.Fprintf(output, "\n%s\n", strings.TrimSpace(instructions))
	return err
}
