package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/control/provision"
	"github.com/coralreel/coralreel/internal/platform/config"
)

const authorityFlagUsage = "reuse the cluster key of another cluster's authority `DIR`, to import its videos; the CA and tokens are new"

type initFlags struct {
	authorityDirectory string
	outputDirectory    string
	isKubernetes       bool
	isExample          bool
	isAdding           bool
	isUpdating         bool
	isJSON             bool
}

func newInitCommand() *cobra.Command {
	var flags initFlags
	command := &cobra.Command{
		Use:   "init TOPOLOGY_FILE",
		Short: "Generate the secrets and the per-process directories of a cluster",
		Long: `Generate a cluster's secrets, and one self-contained directory per node and controller
with its configuration, credentials and bootstrap map. Only --update overwrites files.

Both HTTP listeners get TLS under the cluster's CA, unless the topology supplies certificates
or says plaintext = true. stripe.width defaults to the machines of the smallest region, up to 9.
A larger fleet gets up to 12, with one spare machine.

If the topology has the table [kubernetes], each directory also gets the manifests of its process.

With --add, write the directories of the nodes that were appended to the topology of a
running cluster. Those that its map lacks are added to the map, and slots start to move to them.
Any other difference from the cluster is an error or a warning, and is not applied.

With --update, make the directories follow the running cluster, after 'coralreel cluster' has changed
an address or a controller. It writes the directory of an added controller, the listen addresses and
the certificate of a moved process, and the current map for every process. The cluster does not change.`,
		Example: `  coralreel init --example > topology.toml
  coralreel init --example --kubernetes > topology.toml
  coralreel init topology.toml --output deployment
  coralreel init topology.toml --output deployment --add
  coralreel init topology.toml --output deployment --update
  coralreel init topology.toml --output successor --authority deployment/authority`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return runInit(command, arguments, flags) },
	}
	command.Flags().StringVarP(&flags.outputDirectory, "output", "o", "deployment", "output `DIR`")
	command.Flags().BoolVar(&flags.isExample, "example", false, "print an example topology file")
	command.Flags().BoolVar(&flags.isKubernetes, "kubernetes", false, "with --example, print a topology for Kubernetes")
	command.Flags().BoolVar(&flags.isAdding, "add", false, "add the topology's new nodes to the running cluster of --output")
	command.Flags().BoolVar(&flags.isUpdating, "update", false, "make the directories of --output follow the running cluster")
	command.Flags().StringVar(&flags.authorityDirectory, "authority", "", authorityFlagUsage)
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print the written directories as JSON")
	command.MarkFlagsMutuallyExclusive("add", "update", "authority")
	return command
}

func runInit(command *cobra.Command, arguments []string, flags initFlags) error {
	output := command.OutOrStdout()
	if flags.isExample == (len(arguments) == 1) {
		return newUsageError("expected either TOPOLOGY_FILE or --example, which prints one")
	}
	if flags.isExample {
		example := provision.ExampleTopology
		if flags.isKubernetes {
			example = provision.ExampleKubernetesTopology
		}
		_, err := io.WriteString(output, example)
		return err
	}
	if flags.isKubernetes {
		return newUsageError("--kubernetes needs --example: the table [kubernetes] of a topology makes init write manifests")
	}
	if flags.authorityDirectory == "" && command.Flags().Changed("authority") {
		return newUsageError("--authority is empty: name the directory that holds cluster.key")
	}
	topology, err := provision.ReadTopology(arguments[0])
	if err != nil {
		return err
	}
	if flags.isAdding || flags.isUpdating {
		return changeDeployment(command, topology, flags)
	}
	deployment, err := provision.CreateCluster(topology, flags.outputDirectory, flags.authorityDirectory)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%w; pass --add to extend that cluster, or another --output", err)
	} else if err != nil {
		return err
	}
	authorityDirectory := provision.GetAuthorityDirectory(flags.outputDirectory)
	if flags.isJSON {
		return json.NewEncoder(output).Encode(struct {
			AuthorityDirectory string `json:"authority_directory"`
			*provision.Deployment
		}{authorityDirectory, deployment})
	}
	printIssuedProcesses(output, deployment.Processes)
	printFirstStart(output, topology, flags.outputDirectory, "node", "controller")
	fmt.Fprintln(output)
	printStripeLayout(output, deployment.StripeLayout)
	fmt.Fprintf(output, "\nBack up %s and keep it private: every video ID depends on its cluster.key.\n"+
		"The tokens are in its admin.tokens and upload.tokens.\n", authorityDirectory)
	if topology.IsPlaintext {
		fmt.Fprintln(output, "plaintext = true: listeners without a certificate send tokens and videos in clear text.")
	} else {
		fmt.Fprintf(output, "The nodes serve HTTPS. To trust the cluster's CA:\n  export %s=%s\n",
			config.CAFileVariable, quoteShellWord(filepath.Join(authorityDirectory, "ca.crt")))
	}
	if topology.Public == nil {
		fmt.Fprintln(output, "For viewers to read straight from the nodes, add the table [public]: see docs/deployment.md.")
	} else {
		fmt.Fprintf(output, "Before a node starts, it needs a certificate for its name in %s, and viewers need that name in DNS.\n",
			topology.Public.URL)
	}
	return nil
}

func changeDeployment(command *cobra.Command, topology provision.Topology, flags initFlags) error {
	output := command.OutOrStdout()
	writeDirectories := provision.AddNodes
	if flags.isUpdating {
		writeDirectories = provision.UpdateDirectories
	}
	issued, warnings, err := writeDirectories(command.Context(), topology, flags.outputDirectory)
	for _, warning := range warnings {
		fmt.Fprintln(command.ErrOrStderr(), "coralreel: not applied:", warning)
	}
	switch {
	case err != nil:
		return err
	case flags.isJSON:
		return json.NewEncoder(output).Encode(map[string]any{
			"authority_directory": provision.GetAuthorityDirectory(flags.outputDirectory),
			"processes":           issued,
		})
	case flags.isUpdating:
		for _, process := range issued {
			fmt.Fprintf(output, "%s is new or has moved: deploy it.\n", process.Directory)
		}
		fmt.Fprintf(output, "Every directory in %s has the current map.\n", flags.outputDirectory)
	case len(issued) == 0:
		fmt.Fprintf(output, "Every node of the topology already has a directory in %s.\n", flags.outputDirectory)
	default:
		printIssuedProcesses(output, issued)
		printFirstStart(output, topology, flags.outputDirectory, "node")
	}
	return nil
}

func printIssuedProcesses(output io.Writer, issued []provision.IssuedProcess) {
	for _, process := range issued {
		fmt.Fprintln(output, process.Directory)
	}
}

// printFirstStart says how to start new processes of roles.
func printFirstStart(output io.Writer, topology provision.Topology, outputDirectory string, roles ...string) {
	if topology.Kubernetes != nil {
		fmt.Fprintf(output, "\nFor each region, permit formatting for an hour, and apply its manifests:\n"+
			"  kubectl --namespace NAMESPACE create configmap coralreel-format-permit --from-literal=until=%s\n"+
			"  kubectl apply --server-side -k %s\n",
			formatPermit(time.Now()), quoteShellWord(provision.GetKubernetesDirectory(outputDirectory, "REGION")))
		return
	}
	fmt.Fprintln(output, "\nCopy each directory to its machine and run there, with --initialize on the first start only:")
	for _, role := range roles {
		fmt.Fprintf(output, "  coralreel %s --config DIR/%s --initialize\n", role, provision.ConfigFileName)
	}
}

func printStripeLayout(output io.Writer, layout provision.StripeLayout) {
	fmt.Fprintf(output, "stripe.width = %d: the storage ratio of cold videos is %.2f bytes per byte, "+
		"plus heads and headers. 'coralreel cluster set' can raise the width for later uploads.\n",
		layout.Width, layout.StorageRatio)
	if layout.Width > config.Default().Stripe.Width {
		fmt.Fprintln(output, "Each rebuild of so wide a stripe takes more seeks: size the fast disks as in docs/scaling.md.")
	}
	if layout.SpareMachineCount == 0 {
		fmt.Fprintln(output, "A region has no spare machine, so a dead one there is repaired only once you replace it or add a node.")
	}
}
