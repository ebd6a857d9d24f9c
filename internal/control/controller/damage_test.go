package controller_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/coralreel/coralreel/internal/control/controller"
	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// TestDamageScenarios runs its scenarios at once, like TestClusterScenarios.
func TestDamageScenarios(t *testing.T) {
	var running sync.WaitGroup
	for name, scenario := range map[string]func(*testing.T, *controltest.Cluster){
		"damaged database rejoins":         testDamagedDatabaseRejoins,
		"unwritable map blocks no change":  testUnwritableMapBlocksNoChange,
		"replaced machine is not admitted": testReplacedMachineIsNotAdmitted,
		"etcd uses loaded credentials":     testEtcdUsesLoadedCredentials,
		"lost region blocks removals":      testLostRegionBlocksRemovals,
	} {
		running.Go(func() { t.Run(name, func(t *testing.T) { scenario(t, controltest.Start(t)) }) })
	}
	running.Wait()
}

func testLostRegionBlocksRemovals(t *testing.T, cluster *controltest.Cluster) {
	describeReplacements := func(regions ...string) (nodes []protocol.NewNode) {
		for _, region := range regions {
			for _, suffix := range []string{"-4", "-5", "-6"} {
				nodes = append(nodes, cluster.DescribeNode(region+suffix, region))
			}
		}
		return nodes
	}
	client := connectClient(t, cluster)
	isRefused := func(request protocol.ChangeRequest) bool {
		_, err := client.SubmitChange(t.Context(), request)
		return err != nil && strings.Contains(err.Error(), `unreachable nodes, such as "west-`)
	}
	isAccepted := func(request protocol.ChangeRequest) bool {
		_, err := client.SubmitChange(t.Context(), request)
		return err == nil
	}
	removal := protocol.ChangeRequest{Remove: []string{"east-1", "east-2", "central-1", "central-2"}, Add: describeReplacements("east", "central")}
	cluster.WaitUntil("the removal is possible", func() bool { return isAccepted(removal) })
	for _, name := range []string{"west-0", "west-1", "west-2", "west-3"} {
		cluster.StopNode(name)
	}
	cluster.WaitUntil("only the lost region can be removed", func() bool {
		return isRefused(removal) && isRefused(protocol.ChangeRequest{RebuildRegion: "central", Add: describeReplacements("central")}) &&
			isAccepted(protocol.ChangeRequest{RebuildRegion: "west", Add: describeReplacements("west")})
	})
}

func testDamagedDatabaseRejoins(t *testing.T, cluster *controltest.Cluster) {
	const name = "west-controller"
	cluster.StopController(name)
	path := filepath.Join(cluster.GetDataDirectory(name), "etcd", "member", "snap", "db")
	contents, err := os.ReadFile(path)
	testsupport.RequireSuccess(t, err)
	clear(contents[2*os.Getpagesize():]) // The meta pages stay valid.
	testsupport.RequireSuccess(t, os.WriteFile(path, contents, 0o600))
	cluster.StartController(name, restart)
	cluster.WaitForVoters(3)
}

func testUnwritableMapBlocksNoChange(t *testing.T, cluster *controltest.Cluster) {
	for _, name := range cluster.Controllers {
		path := filepath.Join(cluster.GetDataDirectory(name), mapstore.FileName)
		cluster.WaitUntil("the map file is a directory, which no file can replace", func() bool {
			return errors.Join(os.RemoveAll(path), os.Mkdir(path, 0o700)) == nil
		})
	}
	toggleDemotion(t, cluster)
	toggleDemotion(t, cluster)
	cluster.WaitForVoters(3)
}

// logMatcher records whether a log line has contained expectedText.
type logMatcher struct {
	expectedText string
	hasMatched   atomic.Bool
}

func (matcher *logMatcher) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(matcher.expectedText)) {
		matcher.hasMatched.Store(true)
	}
	return len(line), nil
}

func testReplacedMachineIsNotAdmitted(t *testing.T, cluster *controltest.Cluster) {
	// A process finds no leader if its replacement leads, so two names are tried.
	matcher := &logMatcher{expectedText: "another process runs as controller="}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	for _, name := range cluster.Controllers[:2] {
		configuration := cluster.GetControllerConfig(name)
		configuration.Network.ListenAddress, configuration.Controller.PeerListenAddress = "127.0.0.1:0", "127.0.0.1:0"
		configuration.Controller.DataDirectory = t.TempDir()
		running.Go(func() {
			if err := controller.Run(ctx, configuration, replace, slog.New(slog.NewTextHandler(matcher, nil))); err != nil {
				t.Error(err)
			}
		})
	}
	cluster.WaitUntil("a replaced machine is refused", matcher.hasMatched.Load)
	cluster.WaitForVoters(3)
}

func testEtcdUsesLoadedCredentials(t *testing.T, cluster *controltest.Cluster) {
	server := cluster.GetControllerConfig("west-controller")
	testsupport.RequireSuccess(t, os.Truncate(filepath.Join(server.CredentialsDirectory, "process.key"), 0))
	peer, err := secrets.LoadCredentials(cluster.GetControllerConfig("east-controller").CredentialsDirectory)
	testsupport.RequireSuccess(t, err)
	for _, version := range []uint16{tls.VersionTLS13, tls.VersionTLS12} {
		configuration := peer.NewClientTLSConfig(server.Name)
		configuration.MinVersion, configuration.MaxVersion = version, version
		connection, err := tls.Dial("tcp", server.Controller.PeerListenAddress, configuration)
		if err == nil {
			_ = connection.Close()
		}
		if version == tls.VersionTLS13 && err != nil || version == tls.VersionTLS12 && (err == nil || !strings.Contains(err.Error(), "protocol version")) {
			t.Errorf("version=%s err=%v", tls.VersionName(version), err)
		}
	}
}

func TestCheckRefusesWhatAStartWould(t *testing.T) {
	cluster, logger := controltest.Provision(t), slog.New(slog.DiscardHandler)
	east, west := cluster.GetControllerConfig("east-controller"), cluster.GetControllerConfig("west-controller")
	testsupport.RequireSuccess(t, errors.Join(controller.Run(t.Context(), east, controller.RunOptions{Initialize: true, FormatOnly: true}, logger),
		controller.CheckConfiguration(east, restart, logger)))
	foreign, conflicting := west, east
	foreign.Controller.DataDirectory = east.Controller.DataDirectory
	conflicting.Controller.MetricsListenAddress = east.Network.ListenAddress
	for expectedText, err := range map[string]error{
		"is not formatted":                  controller.CheckConfiguration(west, restart, logger),
		`belongs to name="east-controller"`: controller.CheckConfiguration(foreign, restart, logger),
		"use the same port":                 controller.CheckConfiguration(conflicting, restart, logger),
	} {
		if err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("err=%v, expectedText=%q", err, expectedText)
		}
	}
}
