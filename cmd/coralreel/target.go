package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/api/admin"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/endpointurl"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/textinput"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

const discoveryTimeout = 5 * time.Second

// target is the cluster that a command addresses.
type target struct {
	Endpoints      []string
	AdminEndpoints []string
	Token          string
	Directory      string       // of a local cluster; empty for any other
	CAFile         string       // of a local cluster that serves TLS
	Nodes          []targetNode // known for a local cluster, and after discovery
}

// targetNode is one element of the response to GET /v1/discovery.
type targetNode struct {
	Name     string `json:"name"`
	Region   string `json:"region"`
	URL      string `json:"url"`
	AdminURL string `json:"admin_url"`
}

// targetFlags are the flags of the commands that address a cluster.
type targetFlags struct {
	// isCAFileTrusted prevents a second read of caPath, which may be a pipe.
	isCAFileTrusted bool

	command        *cobra.Command
	directory      string
	endpoints      []string
	adminEndpoints []string
	token          string
	caPath         string
}

func addTargetFlags(command *cobra.Command) *targetFlags {
	flags := &targetFlags{command: command}
	flagSet := command.PersistentFlags()
	addDirectoryFlag(command, &flags.directory)
	flagSet.StringSliceVar(&flags.endpoints, "endpoint", nil,
		"`URL` of a node (repeatable or comma-separated; default $"+config.EndpointVariable+")")
	flagSet.StringSliceVar(&flags.adminEndpoints, "admin-endpoint", nil,
		"admin `URL` of a node (default $"+config.AdminEndpointVariable+", else discovered)")
	flagSet.StringVar(&flags.token, "token", "", "upload or admin `TOKEN` (default $"+config.TokenVariable+")")
	flagSet.StringVar(&flags.caPath, "ca-file", "",
		"PEM `FILE` with the CA of the nodes' certificates, such as deployment/authority/ca.crt (default $"+config.CAFileVariable+")")
	return flags
}

func addDirectoryFlag(command *cobra.Command, directory *string) {
	command.PersistentFlags().StringVar(directory, "dir", "",
		"`DIR` of a local cluster (default $"+config.DirectoryVariable+", else "+devcluster.DefaultDirectory+")")
}

func resolveDirectory(flagValue string) string {
	return cmp.Or(flagValue, os.Getenv(config.DirectoryVariable), devcluster.DefaultDirectory)
}

// resolve selects the cluster without network traffic. Flags take precedence
// over the environment, and among either, endpoints over a directory.
func (flags *targetFlags) resolve() (target, error) {
	caPath := cmp.Or(flags.caPath, os.Getenv(config.CAFileVariable))
	if caPath != "" && !flags.isCAFileTrusted {
		if err := trustCAFile(caPath); err != nil {
			return target{}, err
		}
		flags.isCAFileTrusted = true
	}
	endpoints, adminEndpoints := flags.endpoints, flags.adminEndpoints
	if flags.directory == "" && len(endpoints)+len(adminEndpoints) == 0 {
		endpoints = strings.Split(os.Getenv(config.EndpointVariable), ",")
		adminEndpoints = strings.Split(os.Getenv(config.AdminEndpointVariable), ",")
	}
	var resolved target
	var err error
	if resolved.Endpoints, err = parseEndpoints(endpoints, caPath != ""); err != nil {
		return target{}, err
	}
	if resolved.AdminEndpoints, err = parseEndpoints(adminEndpoints, caPath != ""); err != nil {
		return target{}, err
	}
	isRemote := len(resolved.Endpoints)+len(resolved.AdminEndpoints) > 0
	if isRemote && flags.directory == "" {
		resolved.Token = textinput.TrimText(cmp.Or(flags.token, os.Getenv(config.TokenVariable)))
		return resolved, nil
	}
	local, err := readLocalTarget(resolveDirectory(flags.directory))
	if err == nil && caPath == "" && local.CAFile != "" {
		err = trustCAFile(local.CAFile)
	}
	if err != nil {
		return target{}, err
	}
	local.Token = cmp.Or(textinput.TrimText(flags.token), local.Token)
	if len(resolved.Endpoints) > 0 {
		local.Endpoints, local.AdminEndpoints = resolved.Endpoints, orderAdminURLs(local.Nodes, resolved.Endpoints)
	}
	if len(resolved.AdminEndpoints) > 0 {
		local.AdminEndpoints = resolved.AdminEndpoints
	}
	return local, nil
}

// resolveAdmin is resolve for commands that need AdminEndpoints: it discovers them if none are given.
func (flags *targetFlags) resolveAdmin() (target, error) {
	resolved, err := flags.resolve()
	if err != nil || len(resolved.AdminEndpoints) > 0 {
		return resolved, err
	}
	// The flags may belong to a parent of the running command, and cobra gives parents no context.
	return resolved.discoverNodes(flags.command.Root().Context())
}

func parseEndpoints(arguments []string, hasCA bool) ([]string, error) {
	var endpoints []string
	for _, argument := range arguments {
		endpoint := textinput.TrimText(argument)
		if endpoint == "" {
			continue
		}
		endpoint, err := endpointurl.Parse(endpoint, hasCA)
		if err != nil {
			return nil, newUsageError("%v", err)
		}
		endpoints = append(endpoints, endpoint)
	}
	return endpoints, nil
}

func readLocalTarget(directory string) (target, error) {
	state, err := devcluster.ReadState(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return target{}, fmt.Errorf("no local cluster in directory %q: start one with 'coralreel dev up', or pass --dir, or --endpoint and --token", directory)
	}
	if err != nil {
		return target{}, err
	}
	if len(state.Controllers) > 0 && state.CountRunningProcesses() == 0 {
		return target{}, fmt.Errorf("the local cluster in directory %q is stopped: start it with 'coralreel dev up'", directory)
	}
	var nodes []targetNode
	for _, node := range state.Nodes {
		if !node.IsRemoved {
			nodes = append(nodes, targetNode{Name: node.Name, Region: node.Region, URL: node.URL, AdminURL: node.AdminURL})
		}
	}
	return target{Token: state.Token, Directory: directory, CAFile: state.CAFile}.withNodes(nodes), nil
}

// withNodes returns t with its endpoints replaced by those of nodes.
func (t target) withNodes(nodes []targetNode) target {
	t.Nodes, t.Endpoints, t.AdminEndpoints = nodes, nil, orderAdminURLs(nodes, t.Endpoints)
	for _, node := range nodes {
		t.Endpoints = append(t.Endpoints, node.URL)
	}
	return t
}

// orderAdminURLs returns the admin URLs of nodes: first of those at endpoints, then of their regions, then of the
// other regions, which may be isolated.
func orderAdminURLs(nodes []targetNode, endpoints []string) (adminURLs []string) {
	urlRanks, regionRanks := map[string]int{}, map[string]int{} // Negative for the preferred ones.
	for _, node := range nodes {
		if index := slices.Index(endpoints, node.URL); index >= 0 {
			urlRanks[node.URL], regionRanks[node.Region] = index-len(endpoints), -1
		}
	}
	for _, node := range slices.SortedStableFunc(slices.Values(nodes), func(left, right targetNode) int {
		return cmp.Or(urlRanks[left.URL]-urlRanks[right.URL], regionRanks[left.Region]-regionRanks[right.Region])
	}) {
		adminURLs = append(adminURLs, node.AdminURL)
	}
	return adminURLs
}

// discoverNodes returns t with every node of the cluster, as reported by the
// first of its endpoints that answers. It needs the admin token.
func (t target) discoverNodes(ctx context.Context) (target, error) {
	if t.Token == "" {
		return target{}, newUsageError("this command needs the admin token: pass --token or set %s", config.TokenVariable)
	}
	return admin.ProbeEndpoints(ctx, slices.Concat(t.Endpoints, t.AdminEndpoints), func(ctx context.Context, endpoint string) (target, error) {
		return t.fetchNodes(ctx, endpoint)
	}, func(failures []error) error { return errors.Join(failures...) })
}

// fetchNodes ranks the node that answers like a given endpoint, because endpoint may be a load balancer.
func (t target) fetchNodes(ctx context.Context, endpoint string) (target, error) {
	var discovery struct {
		Nodes      []targetNode `json:"nodes"`
		ReportedBy string       `json:"reported_by"`
	}
	err := httputil.SendJSON(ctx, httputil.Request{Endpoint: endpoint, Path: "/v1/discovery", Token: t.Token, Timeout: discoveryTimeout}, nil,
		&discovery)
	if err != nil {
		return target{}, fmt.Errorf("discover nodes: %w", err)
	}
	index := slices.IndexFunc(discovery.Nodes, func(node targetNode) bool { return node.Name == discovery.ReportedBy })
	if index >= 0 && discovery.ReportedBy != "" {
		t.Endpoints = append(slices.Clone(t.Endpoints), discovery.Nodes[index].URL)
	}
	return t.withNodes(discovery.Nodes), nil
}
