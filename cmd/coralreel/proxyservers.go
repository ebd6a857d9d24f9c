package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/routing"
)

const (
	// maxRemoteServers nodes of the other regions can carry the load of one proxy. More would only add health checks.
	maxRemoteServers     = 32
	maxConcurrentLookups = 64
)

// hostLookup has the signature of net.Resolver.LookupNetIP.
type hostLookup func(ctx context.Context, network, host string) ([]netip.Addr, error)

// proxyServers are the nodes of one proxy.
type proxyServers struct {
	local, remote []routing.Server
	localURLs     []string // by index in local
	omissions     []error  // of the nodes without an address
}

// selectProxyServers returns every node of region, and a sample of the other nodes that depends on proxyName, so that
// the proxies of a failed region spread its load.
func selectProxyServers(
	ctx context.Context, nodes []targetNode, region, proxyName string, lookUpHost hostLookup,
) (servers proxyServers, err error) {
	var localNodes, remoteNodes []targetNode
	var regions []string
	for _, node := range nodes {
		regions = append(regions, node.Region)
		if strings.EqualFold(node.Region, region) {
			localNodes = append(localNodes, node)
		} else {
			remoteNodes = append(remoteNodes, node)
		}
	}
	if len(localNodes) == 0 {
		slices.Sort(regions)
		return servers, newUsageError("--region=%q must be one of %s", region, strings.Join(slices.Compact(regions), ", "))
	}
	slices.SortFunc(remoteNodes, func(a, b targetNode) int {
		return cmp.Compare(routing.ComputeNodeKey(proxyName+" "+a.Name), routing.ComputeNodeKey(proxyName+" "+b.Name))
	})
	nodes = slices.Concat(localNodes, remoteNodes[:min(len(remoteNodes), maxRemoteServers)])

	addresses, failures := make([]string, len(nodes)), make([]error, len(nodes))
	var lookups errgroup.Group
	lookups.SetLimit(maxConcurrentLookups)
	for index, node := range nodes {
		lookups.Go(func() error {
			addresses[index], failures[index] = resolveAddress(ctx, node.URL, lookUpHost)
			return ctx.Err()
		})
	}
	if err := lookups.Wait(); err != nil {
		return servers, err
	}
	for index, node := range nodes {
		server := routing.Server{Name: node.Name, Address: addresses[index]}
		switch {
		case failures[index] != nil:
			servers.omissions = append(servers.omissions, fmt.Errorf("node=%s: %w", node.Name, failures[index]))
		case index < len(localNodes):
			servers.local = append(servers.local, server)
			servers.localURLs = append(servers.localURLs, node.URL)
		default:
			servers.remote = append(servers.remote, server)
		}
	}
	// An outage of the resolver must not replace a working configuration.
	if 2*len(servers.local) <= len(localNodes) || len(servers.remote) == 0 {
		return servers, fmt.Errorf("%d of %d host names do not resolve, so no file has changed", len(servers.omissions), len(nodes))
	}
	return servers, nil
}

// resolveAddress returns the IP:PORT of nodeURL. It takes the lowest address, which the order of a reply does not change.
func resolveAddress(ctx context.Context, nodeURL string, lookUpHost hostLookup) (string, error) {
	parsed, err := url.Parse(nodeURL)
	if err != nil {
		return "", err
	}
	addresses, err := lookUpHost(ctx, "ip", parsed.Hostname())
	if err != nil {
		return "", err
	}
	lowest := slices.MinFunc(addresses, func(a, b netip.Addr) int { return a.Unmap().Compare(b.Unmap()) })
	port := cmp.Or(parsed.Port(), map[string]string{"http": "80", "https": "443"}[parsed.Scheme])
	return net.JoinHostPort(lowest.Unmap().String(), port), nil
}
