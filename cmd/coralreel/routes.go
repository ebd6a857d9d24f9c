package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// haproxyMapSuffix follows the path of HAProxy's configuration in that of its routes.
const haproxyMapSuffix = ".routes"

func newRoutesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "routes FILE",
		Short: "Write the nodes, and the videos that each stores, into HAProxy's configuration",
		Long: `Write the nodes, and the videos that each stores, into FILE, which is a copy of the
shipped HAProxy configuration. Only the lines between "# BEGIN" and "# END"
change. The routes go to FILE.routes. It needs the admin token.

Run it on the proxy's machine, where it resolves the nodes' host names. It prints each
file that has changed: reload the proxy then. Repeat it after nodes were added, removed
or readdressed. Outdated routes cost only time, because any node answers for any video.`,
		Example: `  coralreel routes --region east /etc/haproxy/haproxy.cfg | grep . && systemctl reload haproxy`,
		Args:    cobra.ExactArgs(1),
	}
	flags := addTargetFlags(command)
	region := command.Flags().String("region", "", "`REGION` of the proxy")
	isJSON := command.Flags().Bool("json", false, "print the changed files as the field changed_files of a JSON object")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		files, err := buildProxyFiles(command, flags, strings.TrimSpace(*region), arguments[0])
		if err != nil {
			return err
		}
		changedPaths, err := writeChangedFiles(files)
		if err != nil {
			return err
		}
		if *isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(map[string][]string{"changed_files": changedPaths})
		}
		for _, path := range changedPaths {
			fmt.Fprintln(command.OutOrStdout(), path)
		}
		return nil
	}
	return command
}

type proxyFile struct{ path, content string }

// buildProxyFiles returns the new content of the configuration at path, after that of its routes.
func buildProxyFiles(command *cobra.Command, flags *targetFlags, region, path string) ([]proxyFile, error) {
	ctx := command.Context()
	configuration, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if strings.Contains(string(configuration), "proxy_pass") {
		return nil, fmt.Errorf("file=%s configures nginx, which now runs in front of HAProxy: "+
			"install both files as in docs/cdn.md, and run this command on haproxy.cfg", path)
	}
	cluster, err := flags.resolve()
	if err != nil {
		return nil, err
	}
	discovered, err := cluster.discoverNodes(ctx)
	if err != nil {
		return nil, err
	}
	proxyName, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	servers, err := selectProxyServers(ctx, discovered.Nodes, region, proxyName, net.DefaultResolver.LookupNetIP)
	for _, omission := range servers.omissions {
		fmt.Fprintln(command.ErrOrStderr(), "warning: omitted", omission)
	}
	if err != nil {
		return nil, err
	}
	table, err := fetchRouteTable(ctx, slices.Concat(cluster.Endpoints, servers.localURLs))
	if err != nil {
		return nil, err
	}
	router := routing.NewRouter(table, servers.localURLs)
	blocks := routing.Blocks{
		Servers: servers.local, OtherRegionServers: servers.remote,
		Routes: `setenv CORALREEL_ROUTES "${.FILE}` + haproxyMapSuffix + "\"\n",
	}
	content, err := blocks.ReplaceBlocks(string(configuration))
	if err != nil {
		return nil, fmt.Errorf("file=%s: %w", path, err)
	}
	return []proxyFile{{path + haproxyMapSuffix, router.FormatHAProxyMap(servers.local)}, {path, content}}, nil
}

func fetchRouteTable(ctx context.Context, endpoints []string) (table routing.Table, err error) {
	var failures []error
	for _, endpoint := range endpoints {
		request := httputil.Request{Endpoint: endpoint, Path: routing.Path, Timeout: discoveryTimeout}
		if err = httputil.SendJSON(ctx, request, nil, &table); err == nil {
			return table, nil
		}
		failures = append(failures, fmt.Errorf("fetch routes: %w", err))
	}
	return table, errors.Join(failures...)
}

// writeChangedFiles replaces each file atomically, and keeps its owner, its permissions and any symbolic link to it.
func writeChangedFiles(files []proxyFile) ([]string, error) {
	changedPaths := []string{}
	for _, file := range files {
		if previous, err := os.ReadFile(file.path); err == nil && string(previous) == file.content {
			continue
		}
		path, err := filepath.EvalSymlinks(file.path)
		if err != nil {
			path = file.path // It is new.
		}
		if err := replaceOwnedFile(path, file.content); err != nil {
			return nil, err
		}
		changedPaths = append(changedPaths, file.path)
	}
	return changedPaths, nil
}

func replaceOwnedFile(path, content string) (err error) {
	pending, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o644), renameio.WithExistingPermissions(),
		renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pending.Cleanup()) }()
	var previous syscall.Stat_t
	if syscall.Stat(path, &previous) == nil {
		// With another group, the proxy could lose its access to the file.
		if err := pending.Chown(int(previous.Uid), int(previous.Gid)); err != nil {
			return fmt.Errorf("keep the owner of %q, uid=%d gid=%d: %w", path, previous.Uid, previous.Gid, err)
		}
	}
	if _, err := pending.WriteString(content); err != nil {
		return err
	}
	return pending.CloseAtomicallyReplace()
}
