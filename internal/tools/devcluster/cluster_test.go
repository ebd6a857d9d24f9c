package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/tools/devcluster/netsim"
)

const (
	testProcessCount = 3*(3+1) + 1
	// How long a test waits to confirm that a request gets no answer.
	silencePeriod = 200 * time.Millisecond
)

func requireError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("err=%v, expectedText=%q", err, expectedText)
	}
}

// newTestOptions holds the ports for the whole test, including the times when its cluster is down.
func newTestOptions(t *testing.T, settings ...string) Options {
	t.Parallel()
	basePort, reservation, err := reserveBasePort(testProcessCount)
	testsupport.RequireSuccess(t, err)
	directory := t.TempDir()
	t.Cleanup(func() {
		if cluster, err := Open(directory); err == nil {
			testsupport.RequireSuccess(t, cluster.Down(context.Background()))
		}
		closeAll(reservation)
	})
	return Options{Directory: directory, NodesPerRegion: 3, BasePort: basePort, RegionRoundTrip: 2 * time.Millisecond, Settings: append(settings, "stripe.width=3")}
}

func startCluster(t *testing.T, options Options) *Cluster {
	t.Helper()
	cluster, err := Up(t.Context(), options)
	testsupport.RequireSuccess(t, err)
	return cluster
}

// requireRunningCount reads cluster.json as the last command left it.
func requireRunningCount(t *testing.T, cluster *Cluster, expectedCount int) State {
	t.Helper()
	state, err := ReadState(string(cluster.layout))
	if actualCount := state.CountRunningProcesses(); err != nil || actualCount != expectedCount {
		t.Fatalf("err=%v actualCount=%d expectedCount=%d", err, actualCount, expectedCount)
	}
	return state
}

// requestReport asks a node or controller through the simulator, as a process of sourceRegion would.
func requestReport(t *testing.T, cluster *Cluster, sourceRegion int, name string, timeout time.Duration) (report fakeReport, err error) {
	m, err := cluster.readManifest()
	testsupport.RequireSuccess(t, err)
	targets, err := m.resolveTargets([]string{name})
	testsupport.RequireSuccess(t, err)
	offset := map[processKind]int{kindNode: nodeExternalOffset, kindController: controllerExternalOffset}[targets[0].Kind]
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: netsim.GetSourceAddress(sourceRegion).AsSlice()}}
	client := http.Client{Timeout: timeout, Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}
	response, err := client.Get("http://" + targets[0].getAddress(offset))
	if err != nil {
		return report, err
	}
	defer response.Body.Close()
	return report, json.NewDecoder(response.Body).Decode(&report)
}

func requireReport(t *testing.T, cluster *Cluster, sourceRegion int, name string) fakeReport {
	t.Helper()
	report, err := requestReport(t, cluster, sourceRegion, name, time.Minute)
	if err != nil || report.Config.Name != name {
		t.Fatalf("err=%v actualName=%q expectedName=%q", err, report.Config.Name, name)
	}
	return report
}

func requireSilence(t *testing.T, cluster *Cluster, sourceRegion int, name string) {
	t.Helper()
	if _, err := requestReport(t, cluster, sourceRegion, name, silencePeriod); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("sourceRegion=%d name=%s: err=%v, expected a timeout", sourceRegion, name, err)
	}
}

func requireFormatFlag(t *testing.T, cluster *Cluster, name, expectedFlag string) {
	t.Helper()
	arguments := requireReport(t, cluster, 0, name).Arguments
	for _, flag := range []string{initializeFlag, replaceFlag} {
		if slices.Contains(arguments, flag) != (flag == expectedFlag) {
			t.Fatalf("arguments=%q expectedFlag=%q", arguments, expectedFlag)
		}
	}
}

func TestUpAndDownLeaveNoProbeAndNoProcess(t *testing.T) {
	options := newTestOptions(t)
	cluster := startCluster(t, options)
	state := requireRunningCount(t, cluster, testProcessCount)
	if node := state.Nodes[0]; node.Name != "east-0" || node.URL != "http://"+formatAddress(options.BasePort) || node.AdminURL != "http://"+formatAddress(options.BasePort+1) {
		t.Errorf("node=%+v", node)
	}
	if videos, _ := filepath.Glob(cluster.layout.getPath(fakeVideoPrefix + "*")); len(videos) > 0 {
		t.Errorf("probes remain: %v", videos)
	}
	testsupport.RequireSuccess(t, cluster.Pause(t.Context(), " West ", "east-1"))
	requireSilence(t, cluster, 0, "west-controller-0")
	testsupport.RequireSuccess(t, cluster.Resume(t.Context(), "west-1"))
	requireReport(t, cluster, 0, "west-1")

	testsupport.RequireSuccess(t, cluster.Down(t.Context()))
	requireRunningCount(t, cluster, 0)
	testsupport.RequireSuccess(t, checkPortRange(options.BasePort, options.BasePort+testProcessCount*portsPerProcess))
	requireError(t, cluster.Cut(t.Context(), "east"), "not running")
	requireError(t, cluster.Add(t.Context(), "east", 1), "not running")
}

func TestNodesAreGroupedByTheirCell(t *testing.T) {
	t.Parallel()
	options := Options{Directory: t.TempDir(), NodesPerRegion: 32}
	cluster, err := prepareDirectory(options)
	testsupport.RequireSuccess(t, err)
	reservation, err := cluster.createDeployment(options, nil)
	closeAll(reservation)
	testsupport.RequireSuccess(t, err)
	m, err := cluster.readManifest()
	testsupport.RequireSuccess(t, err)
	cells, err := cluster.groupByCell(selectKind(m.Processes, kindNode))
	if err != nil || len(cells) != 2 || len(cells[0]) != 48 || len(selectRegion(cells[1], 2)) != 16 {
		t.Errorf("err=%v cellCount=%d, expected 2 cells of 16 nodes per region", err, len(cells))
	}
}

func TestReopeningKeepsShapeAndSettings(t *testing.T) {
	options := newTestOptions(t, "heat.half_life=5s", "repair.delay=6s")
	cluster := startCluster(t, options)
	testsupport.RequireSuccess(t, cluster.Wipe(t.Context(), "east-2"))
	testsupport.RequireSuccess(t, cluster.Cut(t.Context(), "west"))
	_, err := Up(t.Context(), Options{Directory: options.Directory, Settings: []string{"stripe.width=4"}})
	requireError(t, err, "stripe.width=4 differs from 3")
	requireRunningCount(t, cluster, testProcessCount-1)

	startCluster(t, Options{Directory: options.Directory, Settings: []string{"repair.delay=7s"}})
	requireRunningCount(t, cluster, testProcessCount)
	requireFormatFlag(t, cluster, "east-2", replaceFlag)
	testsupport.RequireSuccess(t, cluster.Down(t.Context()))

	movedDirectory := filepath.Join(t.TempDir(), "moved")
	testsupport.RequireSuccess(t, os.Rename(options.Directory, movedDirectory))
	cluster = startCluster(t, Options{Directory: movedDirectory})
	defer func() { testsupport.RequireSuccess(t, cluster.Down(t.Context())) }()
	requireFormatFlag(t, cluster, "east-2", "")
	if actual := requireReport(t, cluster, 0, "west-0").Config; actual.Heat.HalfLife != 5*time.Second || actual.Repair.Delay != 7*time.Second {
		t.Errorf("config=%+v", actual)
	}
}

func TestOnlyWipedProcessesRestartAsReplacements(t *testing.T) {
	cluster := startCluster(t, newTestOptions(t))
	requireError(t, cluster.Wipe(t.Context(), "east-0", "north"), `unknown target "north"`)
	requireFormatFlag(t, cluster, "east-0", initializeFlag)
	testsupport.RequireSuccess(t, cluster.Wipe(t.Context(), "west"))
	testsupport.RequireSuccess(t, cluster.Kill(t.Context(), "east-0"))
	state := requireRunningCount(t, cluster, testProcessCount-5)
	wiped := state.Nodes[8]
	for _, directory := range []string{wiped.FastDirectory, wiped.CapacityDirectory, state.Controllers[2].DataDirectory} {
		if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("directory=%s err=%v", directory, err)
		}
	}
	testsupport.RequireSuccess(t, cluster.Restart(t.Context(), "west", "west-0", "east-0"))
	requireFormatFlag(t, cluster, "east-0", "")
	requireFormatFlag(t, cluster, "west-2", replaceFlag)
	requireFormatFlag(t, cluster, "west-controller-0", replaceFlag)

	testsupport.RequireSuccess(t, os.RemoveAll(wiped.FastDirectory))
	err := cluster.Restart(t.Context(), "west")
	requireError(t, err, "isEmpty=true contradicts the flags")
	if !errors.Is(err, ErrExited) || requireRunningCount(t, cluster, testProcessCount-1).Nodes[8].PID != 0 {
		t.Errorf("err=%v, expected only west-2 to exit", err)
	}
}

func TestCutsSelectLinksAndSurviveRestarts(t *testing.T) {
	const east, central = 0, 1
	cluster := startCluster(t, newTestOptions(t))
	requireError(t, cluster.Cut(t.Context(), "east", "East"), "two different regions")
	testsupport.RequireSuccess(t, cluster.Cut(t.Context(), "west"))
	testsupport.RequireSuccess(t, cluster.Restart(t.Context(), "west"))
	requireSilence(t, cluster, east, "west-0")
	requireSilence(t, cluster, central, "west-controller-0")
	requireReport(t, cluster, east, "central-0")
	testsupport.RequireSuccess(t, cluster.Heal(t.Context(), "west", "east"))
	requireReport(t, cluster, east, "west-0")
	requireSilence(t, cluster, central, "west-0")
	testsupport.RequireSuccess(t, cluster.Heal(t.Context()))
	requireReport(t, cluster, central, "west-0")
}

func TestConcurrentCommands(t *testing.T) {
	options := newTestOptions(t)
	startCluster(t, options)
	var commands sync.WaitGroup
	for _, run := range []func(*Cluster) error{
		func(c *Cluster) error { return c.Add(t.Context(), "east", 2) },
		func(c *Cluster) error { return c.Add(t.Context(), "east", 1) },
		func(c *Cluster) error { return c.Restart(t.Context(), "central") },
		func(c *Cluster) error { return c.Kill(t.Context(), "west-0") },
		func(c *Cluster) error { return c.Wipe(t.Context(), "west-1") },
	} {
		cluster, err := Open(options.Directory)
		testsupport.RequireSuccess(t, err)
		commands.Go(func() {
			if err := run(cluster); err != nil {
				t.Error(err)
			}
		})
	}
	commands.Wait()
	cluster, err := Open(options.Directory)
	testsupport.RequireSuccess(t, err)
	requireRunningCount(t, cluster, testProcessCount+3-2)
	requireReport(t, cluster, 2, "east-5")
}

func TestFailedStartReportsTheLogAndStopsEverything(t *testing.T) {
	options := newTestOptions(t, "log.level=error")
	_, err := Up(t.Context(), options)
	requireError(t, err, "injected startup failure")
	requireRunningCount(t, &Cluster{layout: layout(options.Directory)}, 0)
	requireFormatFlag(t, startCluster(t, Options{Directory: options.Directory, Settings: []string{"log.level=info"}}), "east-0", initializeFlag)
}

func TestInvalidOptionsCreateNoCluster(t *testing.T) {
	options := newTestOptions(t)
	busyAddress := formatAddress(options.BasePort + 5)
	listener, err := net.Listen("tcp", busyAddress)
	testsupport.RequireSuccess(t, err)
	defer listener.Close()
	for expectedText, settings := range map[string][]string{
		busyAddress:                         options.Settings,
		"below stripe.width=9":              nil,
		`unknown key "color"`:               {"color=red"},
		"http.listen_address cannot be set": {"http.listen_address=:80"},
	} {
		options.Settings = settings
		_, err := Up(t.Context(), options)
		requireError(t, err, expectedText)
	}
	_, err = Open(options.Directory)
	requireError(t, err, "no local cluster")
}

func TestPIDFileIgnoresReusedPID(t *testing.T) {
	unrelated := exec.Command("sleep", "600")
	testsupport.RequireSuccess(t, unrelated.Start())
	defer func() { _, _ = unrelated.Process.Kill(), unrelated.Wait() }()
	path := filepath.Join(t.TempDir(), "node.pid")
	testsupport.RequireSuccess(t, os.WriteFile(path, []byte(strconv.Itoa(unrelated.Process.Pid)), 0o600))
	if pid, err := readPID(path); pid != 0 || err != nil {
		t.Errorf("pid=%d err=%v, expected 0", pid, err)
	}
}
