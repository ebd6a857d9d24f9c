package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

func newRoutesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "routes",
		Short: "Print the file with which a proxy sends each video to a node that stores it",
		Long: `Print the file with which the shipped nginx or HAProxy configuration sends each
video to a node that stores it. It needs the admin token.

Repeat it after nodes were added or removed, and reload the proxy. An outdated
file costs only time, because any node answers for any video.`,
		Example: `  coralreel routes --region east --format nginx > routes.new && mv routes.new /etc/nginx/coralreel-routes.conf
  coralreel routes --region east --format haproxy > routes.new && mv routes.new /etc/haproxy/coralreel-routes.map`,
		Args: cobra.NoArgs,
	}
	flags := addTargetFlags(command)
	region := command.Flags().String("region", "", "`REGION` of the proxy")
	format := command.Flags().String("format", "", "`NAME` of the proxy: nginx or haproxy")
	isJSON := command.Flags().Bool("json", false, "print the file as the field content of a JSON object")
	command.RunE = func(command *cobra.Command, _ []string) error {
		content, err := buildRouteFile(command.Context(), flags, strings.TrimSpace(*region), strings.ToLower(strings.TrimSpace(*format)))
		if err != nil {
			return err
		}
		if *isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(map[string]string{"content": content})
		}
		_, err = fmt.Fprint(command.OutOrStdout(), content)
		return err
	}
	return command
}

func buildRouteFile(ctx context.Context, flags *targetFlags, region, format string) (string, error) {
	formatRoutes := map[string]func(routing.Router, []routing.Server) string{
		"nginx": routing.Router.FormatNginxRoutes, "haproxy": routing.Router.FormatHAProxyMap,
	}[format]
	if formatRoutes == nil {
		return "", newUsageError("--format=%q must be nginx or haproxy", format)
	}
	cluster, err := flags.resolve()
	if err != nil {
		return "", err
	}
	discovered, err := cluster.discoverNodes(ctx)
	if err != nil {
		return "", err
	}
	urls, servers, err := listRegionServers(discovered.Nodes, region)
	if err != nil {
		return "", err
	}
	var failures []error
	for _, endpoint := range slices.Concat(cluster.Endpoints, urls) {
		var table routing.Table
		request := httputil.Request{Endpoint: endpoint, Path: routing.Path, Timeout: discoveryTimeout}
		if err := httputil.SendJSON(ctx, request, nil, &table); err != nil {
			failures = append(failures, fmt.Errorf("fetch routes: %w", err))
			continue
		}
		return formatRoutes(routing.NewRouter(table, urls), servers), nil
	}
	return "", errors.Join(failures...)
}

func listRegionServers(nodes []targetNode, region string) (urls []string, servers []routing.Server, err error) {
	var regions []string
	for _, node := range nodes {
		if regions = append(regions, node.Region); !strings.EqualFold(node.Region, region) {
			continue
		}
		parsed, err := url.Parse(node.URL)
		if err != nil {
			return nil, nil, fmt.Errorf("node=%s: %w", node.Name, err)
		}
		port := cmp.Or(parsed.Port(), map[string]string{"http": "80", "https": "443"}[parsed.Scheme])
		urls = append(urls, node.URL)
		servers = append(servers, routing.Server{Name: node.Name, Address: net.JoinHostPort(parsed.Hostname(), port)})
	}
	if len(servers) == 0 {
		slices.Sort(regions)
		return nil, nil, newUsageError("--region=%q must be one of %s", region, strings.Join(slices.Compact(regions), ", "))
	}
	return urls, servers, nil
}
