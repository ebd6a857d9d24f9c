package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
)

func TestProxyServersOmitUnresolvableNodes(t *testing.T) {
	var nodes []targetNode
	for index := range 200 {
		region := []string{"east", "west"}[index%2]
		name := fmt.Sprint(region, "-", index)
		nodes = append(nodes, targetNode{Name: name, Region: region, URL: "https://" + name})
	}
	selectServers := func(proxyName, unresolvablePrefix string) (proxyServers, error) {
		return selectProxyServers(t.Context(), nodes, "East", proxyName, func(_ context.Context, _, host string) ([]netip.Addr, error) {
			if strings.HasPrefix(host, unresolvablePrefix) {
				return nil, errors.New("no such host")
			}
			return []netip.Addr{netip.IPv6Loopback(), netip.MustParseAddr("::ffff:127.0.0.2")}, nil
		})
	}
	servers, err := selectServers("a", "east-0")
	if err != nil || len(servers.local) != 99 || len(servers.remote) != maxRemoteServers || len(servers.omissions) != 1 ||
		servers.local[0].Address != "127.0.0.2:443" || servers.localURLs[0] != "https://east-2" {
		t.Fatalf("servers=%+v err=%v", servers, err)
	}
	if other, _ := selectServers("b", "east-0"); slices.Equal(other.remote, servers.remote) {
		t.Error("two proxies use the same nodes of the other regions")
	}
	for _, prefix := range []string{"east", "west"} {
		if _, err := selectServers("a", prefix); err == nil {
			t.Errorf("no error although no name with prefix=%s resolves", prefix)
		}
	}
}
