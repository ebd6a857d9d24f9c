// Package controltest runs a control plane inside a test: three controllers and
// the membership agents of their nodes, over the real transport on loopback.
package controltest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/control/controller"
	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

const (
	// NodesPerRegion leaves one spare machine at the minimum stripe width.
	NodesPerRegion = clustermap.MinWidth + 1
	waitTimeout    = 90 * time.Second
)

// Cluster stops its processes when the test ends. Its methods belong to the test's goroutine.
type Cluster struct {
	// Controllers are the controllers' names, by region.
	Controllers []string
	// Nodes are the running nodes, by name.
	Nodes map[string]*Node

	t           *testing.T
	repairDelay time.Duration
	directory   string
	authority   *secrets.Authority
	bootstrap   *clustermap.Map
	addresses   map[string]string
	controllers map[string]func() // stops a running controller
}

// Node is a membership agent with its admin API.
type Node struct {
	*membership.Agent
	AdminURL    string
	FreeBytes   *atomic.Int64
	StoredBytes *atomic.Int64
	Transport   membership.Transport
	Listener    net.Listener // of the transport
	// RefusesDiskVersion makes the preparation of an upgrade fail.
	RefusesDiskVersion *atomic.Bool
	stop               func()
}

// Start returns a cluster whose controllers have a quorum. Its repair.delay is the minimum.
func Start(t *testing.T) *Cluster {
	t.Helper()
	return StartAtVersion(t, clustermap.NewestFormatVersion)
}

// StartAtVersion is Start with a bootstrap map of version.
func StartAtVersion(t *testing.T, version clustermap.FormatVersion) *Cluster {
	t.Helper()
	c := Provision(t)
	c.bootstrap.FormatVersion = version
	testsupport.RequireSuccess(t, os.WriteFile(c.getMapPath(), c.bootstrap.Encode(), 0o600))
	return c.startProcesses()
}

// StartWithoutRepair is Start for a test whose map must not change if a busy machine delays a node's heartbeats.
func StartWithoutRepair(t *testing.T) *Cluster {
	t.Helper()
	c := Provision(t)
	c.repairDelay = time.Hour
	return c.startProcesses()
}

func (c *Cluster) startProcesses() *Cluster {
	c.t.Helper()
	for _, name := range c.Controllers {
		c.StartController(name, controller.RunOptions{Initialize: true})
	}
	for _, node := range c.bootstrap.Nodes {
		c.StartNode(node.Name)
	}
	c.WaitForVoters(len(c.Controllers))
	return c
}

// Provision writes the files of a cluster, and starts no process.
func Provision(t *testing.T) *Cluster {
	t.Helper()
	c := &Cluster{t: t, repairDelay: time.Second, directory: t.TempDir(), Nodes: map[string]*Node{}, addresses: map[string]string{}, controllers: map[string]func(){}}
	spec := placement.ClusterSpec{ClusterID: "test", Width: clustermap.MinWidth, Regions: [3]string{"east", "central", "west"}}
	for region, regionName := range spec.Regions {
		name := regionName + "-controller"
		c.Controllers = append(c.Controllers, name)
		spec.Controllers = append(spec.Controllers, clustermap.Controller{
			Name: name, Region: region, Endpoint: clustermap.Endpoint{Address: c.getAddress(name)}, PeerURL: "https://" + c.getAddress(name+"/peer"),
		})
		for index := range NodesPerRegion {
			node := c.DescribeNode(fmt.Sprintf("%s-%d", regionName, index), regionName)
			spec.Nodes = append(spec.Nodes, placement.NodeSpec{
				Name: node.Name, Region: node.Region, Weight: 100, Endpoint: clustermap.Endpoint{Address: node.Address}, URL: node.URL, AdminURL: node.AdminURL,
			})
		}
	}
	var err error
	c.authority, err = secrets.CreateAuthority(filepath.Join(c.directory, "authority"))
	testsupport.RequireSuccess(c.t, err)
	c.bootstrap, err = placement.CreateMap(spec)
	testsupport.RequireSuccess(c.t, err)
	testsupport.RequireSuccess(c.t, os.WriteFile(c.getMapPath(), c.bootstrap.Encode(), 0o600))
	t.Cleanup(func() {
		for name := range c.Nodes {
			c.StopNode(name)
		}
		for name := range c.controllers {
			c.StopController(name)
		}
	})
	return c
}

func (c *Cluster) getMapPath() string { return filepath.Join(c.directory, "bootstrap.map") }

// GetDataDirectory returns the directory in which the named process keeps its state.
func (c *Cluster) GetDataDirectory(name string) string { return filepath.Join(c.directory, name) }

func (c *Cluster) getAddress(name string) string {
	if c.addresses[name] == "" {
		c.addresses[name] = reserveAddress(c.t)
	}
	return c.addresses[name]
}

// ChangeAddresses gives the named process other addresses from its next start.
func (c *Cluster) ChangeAddresses(name string) {
	delete(c.addresses, name)
	delete(c.addresses, name+"/peer")
}

// UpdateBootstrapMap replaces the bootstrap map of all processes with the map of node east-0.
func (c *Cluster) UpdateBootstrapMap() {
	testsupport.RequireSuccess(c.t, os.WriteFile(c.getMapPath(), c.Nodes["east-0"].GetMap().Encode(), 0o600))
}

func (c *Cluster) issueCredentials(name string) string {
	directory := filepath.Join(c.directory, name+"-credentials")
	testsupport.RequireSuccess(c.t, c.authority.IssueCredentials(name, directory))
	return directory
}

func (c *Cluster) newLogger(name string) *slog.Logger {
	return slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("process", name)
}

// DescribeNode returns the description of a node with a reserved RPC address. Nothing serves its URLs.
func (c *Cluster) DescribeNode(name, region string) protocol.NewNode {
	return protocol.NewNode{Name: name, Region: region, Address: c.getAddress(name), URL: "http://" + name + ".invalid:1", AdminURL: "http://" + name + ".invalid:2"}
}

// GetControllerConfig returns the configuration of the named controller.
func (c *Cluster) GetControllerConfig(name string) config.Config {
	configuration := config.Default()
	configuration.Name, configuration.MapFile, configuration.CredentialsDirectory = name, c.getMapPath(), c.issueCredentials(name)
	configuration.Network.ListenAddress = c.getAddress(name)
	configuration.Controller = config.Controller{DataDirectory: c.GetDataDirectory(name), PeerListenAddress: c.getAddress(name + "/peer")}
	configuration.Repair.Delay = c.repairDelay
	return configuration
}

// StartController runs the named controller in the background.
func (c *Cluster) StartController(name string, options controller.RunOptions) {
	configuration := c.GetControllerConfig(name)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := controller.Run(ctx, configuration, options, c.newLogger(name)); err != nil {
			c.t.Errorf("controller=%s failed: %v", name, err)
		}
	})
	c.controllers[name] = func() { cancel(); running.Wait() }
}

// StopController returns once the named controller has stopped.
func (c *Cluster) StopController(name string) {
	c.controllers[name]()
	delete(c.controllers, name)
}

// WipeController stops the named controller and deletes its data directory.
func (c *Cluster) WipeController(name string) {
	c.StopController(name)
	testsupport.RequireSuccess(c.t, os.RemoveAll(c.GetDataDirectory(name)))
}

// StartNode starts the named node from its persisted map, or from the bootstrap map.
func (c *Cluster) StartNode(name string) *Node {
	c.t.Helper()
	logger := c.newLogger(name)
	freeBytes, storedBytes := &atomic.Int64{}, &atomic.Int64{}
	freeBytes.Store(1 << 40)
	refusesDiskVersion := &atomic.Bool{}
	agent, err := membership.Open(membership.Options{
		RaiseDiskVersion: func(clustermap.FormatVersion) error {
			if refusesDiskVersion.Load() {
				return syscall.ENOSPC
			}
			return nil
		},
		MeasureFreeBytes: freeBytes.Load, MeasureStoredBytes: storedBytes.Load,
		NodeName: name, BootstrapMapPath: c.getMapPath(), Logger: logger,
		ListDirectories: func() []string { return []string{c.GetDataDirectory(name)} },
	})
	testsupport.RequireSuccess(c.t, err)
	credentials, err := secrets.LoadCredentials(c.issueCredentials(name))
	testsupport.RequireSuccess(c.t, err)
	listener, err := net.Listen("tcp", c.getAddress(name))
	testsupport.RequireSuccess(c.t, err)
	transport, err := rpc.NewTransport(rpc.Options{
		Credentials: credentials, Resolve: agent.Resolve, Handler: agent.HandleRPC, GetEpoch: func() uint64 { return uint64(agent.GetMap().Epoch) },
		UnfencedMethods: protocol.ListUnfencedMethods(),
	})
	testsupport.RequireSuccess(c.t, err)
	agent.Subscribe(func(*clustermap.Map) { transport.DisconnectMovedPeers() })
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = transport.Serve(listener) }) // It ends with Close.
	running.Go(func() { agent.Run(ctx, transport) })
	server := httptest.NewServer(agent.NewAdminHandler(func(context.Context, []string) error { return nil }))
	c.Nodes[name] = &Node{Agent: agent, AdminURL: server.URL, FreeBytes: freeBytes, Transport: transport, Listener: listener, stop: func() {
		cancel()
		server.Close()
		_ = transport.Close()
		running.Wait()
	}}
	c.Nodes[name].RefusesDiskVersion, c.Nodes[name].StoredBytes = refusesDiskVersion, storedBytes
	return c.Nodes[name]
}

// StopNode returns once the named node has stopped.
func (c *Cluster) StopNode(name string) {
	c.Nodes[name].stop()
	delete(c.Nodes, name)
}

// WaitUntil fails the test unless condition becomes true within waitTimeout.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	startedAt := time.Now()
	for !condition() {
		if time.Since(startedAt) > waitTimeout || c.t.Failed() {
			c.t.Fatalf("timeout while waiting until %s", description)
		}
		time.Sleep(50 * time.Millisecond)
	}
	c.t.Logf("waited %s until %s", time.Since(startedAt).Round(time.Millisecond), description)
}

// GetStatus returns the control plane as node east-0 sees it.
func (c *Cluster) GetStatus() membership.ControllerStatus {
	return c.Nodes["east-0"].GetControllerStatus(c.t.Context())
}

// WaitForVoters waits until expectedCount controllers vote, accept changes and have the map of node east-0.
func (c *Cluster) WaitForVoters(expectedCount int) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("%d controllers vote", expectedCount), func() bool {
		status, voterCount, leaderCount := c.GetStatus(), 0, 0
		for _, report := range status.Controllers {
			if report.Problem == "" && report.Epoch == c.Nodes["east-0"].GetMap().Epoch {
				voterCount++
			}
			if report.Role == protocol.RoleLeader {
				leaderCount++
			}
		}
		return voterCount == expectedCount && leaderCount == 1
	})
}

// WaitForMap waits until the map of every running node satisfies condition.
func (c *Cluster) WaitForMap(description string, condition func(*clustermap.Map) bool) {
	c.t.Helper()
	c.WaitUntil(description, func() bool {
		for _, node := range c.Nodes {
			if !condition(node.GetMap()) {
				return false
			}
		}
		return true
	})
}
