// Package e2e tests the coralreel binary as its users do: through commands, HTTP and the files of
// local clusters of real processes. Tests of 30 nodes, and those that need ffmpeg, have the build tag
// external. Nothing here asserts a latency, except the 5 s in which a delete takes effect.
package e2e

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

const (
	waitTimeout     = 90 * time.Second
	pollInterval    = 200 * time.Millisecond
	portsPerCluster = 150
)

var executable string // Set once by TestMain.

func TestMain(m *testing.M) {
	// The tests mostly wait, and share one disk, so the number of cores is the wrong default.
	if err := flag.Set("test.parallel", "3"); err != nil {
		panic(err)
	}
	directory, err := os.MkdirTemp("", "coralreel-e2e-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	executable = filepath.Join(directory, "coralreel")
	if output, err := exec.Command("go", "build", "-o", executable, "../../cmd/coralreel").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build the binary: %v\n%s", err, output))
	}
	m.Run()
}

// cluster is a local cluster, bound to the test that reports its failures.
type cluster struct {
	*testing.T
	directory string
	// executable runs the commands, and so the processes that they start. Empty means this tree's.
	executable string
	// upArguments are further arguments of `dev up`.
	upArguments []string
}

func reserveBasePort(t *testing.T) string {
	return strconv.Itoa(testcluster.ReservePorts(t, portsPerCluster))
}

// startCluster marks the test as parallel, and starts a cluster of its own.
func startCluster(t *testing.T, nodesPerRegion, stripeWidth int, settings ...string) cluster {
	t.Parallel()
	return startExclusiveCluster(t, nodesPerRegion, stripeWidth, settings...)
}

// startExclusiveCluster is for a test whose load would make the nodes of a concurrent test shed requests.
func startExclusiveCluster(t *testing.T, nodesPerRegion, stripeWidth int, settings ...string) cluster {
	return cluster{T: t, directory: t.TempDir()}.createProcesses(nodesPerRegion, stripeWidth, settings...)
}

func (c cluster) createProcesses(nodesPerRegion, stripeWidth int, settings ...string) cluster {
	arguments := []string{"dev", "up", "--detach", "--base-port", reserveBasePort(c.T), "--nodes-per-region", strconv.Itoa(nodesPerRegion)}
	for _, setting := range slices.Concat([]string{"stripe.width=" + strconv.Itoa(stripeWidth), "http.drain_period=0s"}, settings) {
		arguments = append(arguments, "--set", setting)
	}
	c.stopAtEnd()
	c.runCommand(append(arguments, c.upArguments...)...)
	return c
}

// stopAtEnd also stops the processes before a timeout of the test binary, which runs no cleanup.
func (c cluster) stopAtEnd() {
	stop := sync.OnceFunc(func() {
		if output, err := c.tryCommand("dev", "down"); err != nil {
			c.Errorf("stop the cluster: %v\n%s", err, output)
		}
		c.printPanics()
	})
	c.Cleanup(stop)
	if deadline, hasDeadline := c.Deadline(); hasDeadline {
		timer := time.AfterFunc(time.Until(deadline)-10*time.Second, stop)
		c.Cleanup(func() { timer.Stop() })
	}
}

// printPanics shows the crash of a process, which a test otherwise sees only as a node that does not answer.
func (c cluster) printPanics() {
	pattern := regexp.MustCompile(`(?m)^(panic|fatal error): (.*\n){1,20}`)
	paths, _ := filepath.Glob(filepath.Join(c.directory, "logs", "*.log"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		if trace := pattern.Find(content); trace != nil {
			c.Logf("log=%s has a crash:\n%s", filepath.Base(path), trace)
		}
	}
}

// runStep runs a subtest on the same cluster. A failure ends the test, because later steps build on earlier ones.
func (c cluster) runStep(name string, step func(cluster)) {
	if !c.Run(name, func(t *testing.T) { step(cluster{T: t, directory: c.directory}) }) {
		c.FailNow()
	}
}

func (c cluster) newCommand(arguments ...string) *exec.Cmd {
	return exec.Command(cmp.Or(c.executable, executable), append(arguments, "--dir", c.directory)...)
}

// tryCommand returns the command's stdout, and an error that includes its stderr.
func (c cluster) tryCommand(arguments ...string) (string, error) {
	var stderr bytes.Buffer
	command := c.newCommand(arguments...)
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		err = fmt.Errorf("coralreel %q: %w\n%s", arguments, err, &stderr)
	}
	return string(stdout), err
}

func (c cluster) runCommand(arguments ...string) string {
	c.Helper()
	output, err := c.tryCommand(arguments...)
	if err != nil {
		c.Fatalf("%v\n%s", err, output)
	}
	return output
}

func (c cluster) runDev(action string, targets ...string) {
	c.Helper()
	c.runCommand(append([]string{"dev", action}, targets...)...)
}

// signalNodes acts at once, whereas a dev command takes tens of milliseconds to start.
func (c cluster) signalNodes(nodes []devcluster.NodeState, signal syscall.Signal) {
	for _, node := range nodes {
		c.requireSuccess(syscall.Kill(node.PID, signal))
	}
}

func (c cluster) requireSuccess(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c cluster) getState() devcluster.State {
	state, err := devcluster.ReadState(c.directory)
	c.requireSuccess(err)
	return state
}

// getNodes returns the running nodes that targets name, directly or by region, or else all of them.
func (c cluster) getNodes(targets ...string) []devcluster.NodeState {
	return slices.DeleteFunc(c.getState().Nodes, func(node devcluster.NodeState) bool {
		return node.PID == 0 || len(targets) > 0 && !slices.Contains(targets, node.Name) && !slices.Contains(targets, node.Region)
	})
}

func (c cluster) getNode(name string) devcluster.NodeState {
	nodes := c.getState().Nodes
	return nodes[slices.IndexFunc(nodes, func(node devcluster.NodeState) bool { return node.Name == name })]
}

// waitUntil repeats check until it succeeds.
func (c cluster) waitUntil(check func() error) {
	c.Helper()
	c.waitWithTimeout(waitTimeout, check)
}

func (c cluster) waitWithTimeout(timeout time.Duration, check func() error) {
	c.Helper()
	deadline := time.Now().Add(timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			c.Fatalf("timeout after %v: %v", timeout, err)
		}
		time.Sleep(pollInterval)
	}
}

// checkCondition returns the formatted error unless isMet.
func checkCondition(isMet bool, format string, arguments ...any) error {
	if isMet {
		return nil
	}
	return fmt.Errorf(format, arguments...)
}

// expect reports the formatted error unless isMet.
func (c cluster) expect(isMet bool, format string, arguments ...any) {
	c.Helper()
	if !isMet {
		c.Errorf(format, arguments...)
	}
}

// getAllocatedBytes sums the blocks of every node's directories.
func (c cluster) getAllocatedBytes() (allocatedBytes int64) {
	for _, fileBytes := range c.getAllocatedBytesByPath() {
		allocatedBytes += fileBytes
	}
	return allocatedBytes
}

func (c cluster) getAllocatedBytesByPath() map[string]int64 {
	allocatedBytes := map[string]int64{}
	for _, node := range c.getState().Nodes {
		for _, directory := range []string{node.FastDirectory, node.CapacityDirectory} {
			// A file that is reclaimed during the walk counts as empty.
			_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
				if info, err := os.Stat(path); err == nil {
					allocatedBytes[path] = 512 * info.Sys().(*syscall.Stat_t).Blocks
				}
				return nil
			})
		}
	}
	return allocatedBytes
}

// copyDirectory replaces destination with a copy of source.
func (c cluster) copyDirectory(source, destination string) {
	c.Helper()
	c.requireSuccess(os.RemoveAll(destination))
	c.requireSuccess(os.CopyFS(destination, os.DirFS(source)))
}

func (c cluster) getDataDirectory(process string) string {
	return filepath.Join(c.directory, "data", process)
}
