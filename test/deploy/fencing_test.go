//go:build external

package deploy

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// movePausedNode returns the paused former process of a node, which keeps its configuration, and its formatted replacement.
func movePausedNode(t *testing.T, cluster *testcluster.Cluster) (former, moved *testcluster.Process) {
	former = cluster.Nodes[1]
	former.SendSignal(syscall.SIGSTOP)
	formerDirectory := former.ConfigDirectory + "-former"
	testcluster.Require(t, os.CopyFS(formerDirectory, os.DirFS(former.ConfigDirectory)))
	former.ConfigDirectory = formerDirectory
	cluster.Nodes = slices.Delete(cluster.Nodes, 1, 2)
	moved = cluster.AppendNode(former.Name, former.Region)
	moved.ExtraArguments = []string{"--set=storage.fast_directories=" + t.TempDir(), "--set=storage.capacity_directories=" + t.TempDir()}
	t.Cleanup(moved.Kill) // Before those directories are removed.
	cluster.WriteTopology()
	cluster.Run("cluster", "set-address", "topology.toml", moved.Name, "--yes")
	cluster.Run("init", "topology.toml", "--update")
	moved.Format("--replace")
	return former, moved
}

// waitUntilFenced reads a cached video first, because no other request may be needed to stop cache hits.
func waitUntilFenced(t *testing.T, cluster *testcluster.Cluster, former *testcluster.Process, video testcluster.Video, expectedText string) {
	t.Helper()
	testcluster.WaitUntil(t, "the former process refuses a read", func() error {
		_, err := checkReadIsRefused(cluster, former, video, expectedText)
		return err
	})
	for _, request := range listFencedRequests(cluster, former, video) {
		cluster.Send(request, http.StatusServiceUnavailable)
	}
}

func checkReadIsRefused(cluster *testcluster.Cluster, former *testcluster.Process, video testcluster.Video, expectedText string) (testcluster.Response, error) {
	response, err := cluster.TrySend(testcluster.Request{Method: http.MethodGet, URL: former.URL + "/v1/videos/" + video.ID}, http.StatusServiceUnavailable)
	if err == nil && !strings.Contains(string(response.Content), expectedText) {
		err = fmt.Errorf("content=%q expectedText=%q", response.Content, expectedText)
	}
	return response, err
}

func listFencedRequests(cluster *testcluster.Cluster, former *testcluster.Process, video testcluster.Video) []testcluster.Request {
	requests := []testcluster.Request{
		{Method: http.MethodGet, URL: former.URL + "/healthz"},
		{Method: http.MethodPost, URL: former.URL + "/v1/videos", Body: video.Content},
		{Method: http.MethodDelete, URL: former.URL + "/v1/videos/" + video.ID},
		{Method: http.MethodGet, URL: former.AdminURL + "/v1/status"},
		{Method: http.MethodGet, URL: former.AdminURL + "/v1/videos"},
		{Method: http.MethodPut, URL: former.AdminURL + "/v1/videos/" + video.ID, Body: video.Content},
		{Method: http.MethodPost, URL: former.AdminURL + "/v1/promotions", Body: []byte("{}")},
		{Method: http.MethodPost, URL: former.AdminURL + "/v1/cluster/changes", Body: []byte("{}")},
	}
	for index := range requests {
		requests[index].Token = cluster.GetToken("admin")
	}
	return requests
}

func deployWithCachedVideo(t *testing.T, options testcluster.Options) (*testcluster.Cluster, testcluster.Video) {
	cluster := testcluster.Deploy(t, options)
	video := cluster.Upload(testcluster.GenerateContent(1000))
	testcluster.WaitUntil(t, "the node has cached the video", func() error {
		node := cluster.Nodes[1]
		if err := cluster.CheckVideo(node.URL, video); err != nil {
			return err
		}
		metrics := cluster.Send(testcluster.Request{Method: http.MethodGet, URL: node.AdminURL + "/metrics"}, http.StatusOK).Content
		if strings.Contains(string(metrics), "\ncoralreel_cache_hits_total 0\n") {
			return fmt.Errorf("node=%s has no cache hit", node.Name)
		}
		return nil
	})
	return cluster, video
}

// restartFormerProcess does not wait until the process is healthy. It returns the function that kills it.
func restartFormerProcess(t *testing.T, cluster *testcluster.Cluster, former *testcluster.Process) (kill func()) {
	t.Log("a restart changes nothing")
	former.Kill()
	restarted := cluster.NewCommand(former.GetArguments()...)
	testcluster.StartCommand(t, restarted, filepath.Join(cluster.Directory, former.Name+".log"))
	return func() { _, _ = restarted.Process.Kill(), restarted.Wait() }
}

func TestNodeThatWasPausedDuringItsMoveStopsServing(t *testing.T) {
	t.Parallel()
	cluster, video := deployWithCachedVideo(t, testcluster.Options{})
	former, moved := movePausedNode(t, cluster)
	cluster.Start(moved)
	former.SendSignal(syscall.SIGCONT)
	waitUntilFenced(t, cluster, former, video, "another process runs at its new address")

	defer restartFormerProcess(t, cluster, former)()
	waitUntilFenced(t, cluster, former, video, "another process runs at its new address")
	testcluster.WaitUntil(t, "the new process serves", func() error { return cluster.CheckVideo(moved.URL, video) })
}

func TestFormerProcessIsRefusedWhileItsReplacementIsStopped(t *testing.T) {
	t.Parallel()
	cluster, video := deployWithCachedVideo(t, testcluster.Options{})
	former, moved := movePausedNode(t, cluster)
	former.SendSignal(syscall.SIGCONT)
	waitUntilFenced(t, cluster, former, video, "its peers do not find it there")

	cluster.Run("cluster", "set", "repair.delay=2s", "--yes")
	testcluster.WaitUntil(t, "the node is marked down despite the heartbeats of its former process", func() error {
		if output := cluster.Run("cluster", "show", "--json"); !strings.Contains(output, `"down"`) {
			return fmt.Errorf("no node is down: %s", output)
		}
		return nil
	})
	defer restartFormerProcess(t, cluster, former)()
	waitUntilFenced(t, cluster, former, video, "its peers do not find it there")
	cluster.Start(moved)
	testcluster.WaitUntil(t, "the new process serves", func() error { return cluster.CheckVideo(moved.URL, video) })
}

// startForwarder returns an address that leads to the present value of target, as a host name does.
func startForwarder(t *testing.T, target *atomic.Pointer[string]) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcluster.Require(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forwardBytes := func(source, destination net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for front, err := listener.Accept(); err == nil; front, err = listener.Accept() {
			back, err := net.Dial("tcp", *target.Load())
			if err != nil {
				_ = front.Close()
				continue
			}
			go forwardBytes(front, back)
			go forwardBytes(back, front)
		}
	}()
	return listener.Addr().String()
}

// The former process keeps running, with all its connections, and the node's address does not change.
func TestNodeThatWasReplacedUnderItsAddressStopsServing(t *testing.T) {
	t.Parallel()
	cluster, video := deployWithCachedVideo(t, testcluster.Options{})
	former := cluster.Nodes[1]
	var target atomic.Pointer[string]
	target.Store(&former.RPCAddress)
	setAddresses(t, cluster, former, startForwarder(t, &target), "")
	replacement := formatReplacement(t, cluster, former)
	target.Store(&replacement.RPCAddress)
	cluster.Start(replacement)
	waitUntilFenced(t, cluster, former, video, "another process runs at its new address")
	testcluster.WaitUntil(t, "the replacement serves", func() error { return cluster.CheckVideo(replacement.URL, video) })

	replacement.Kill()
	target.Store(&former.RPCAddress)
	t.Log("the former process has the address again, and its disks lack writes")
	// It refuses requests if it gets a map with the replacement's disks, and exits if it finds itself at the address. Either can
	// come first, and the exit can follow the refusals. It was fenced before, so it may answer no request meanwhile.
	testcluster.WaitUntil(t, "the former process refuses every request, or has exited", func() error {
		response, err := checkReadIsRefused(cluster, former, video, "start it with --replace")
		if errors.Is(err, syscall.ECONNREFUSED) && strings.Contains(former.ReadLog(), "after another one has run there: start it with --replace") {
			t.Log("the former process has exited")
			return nil
		}
		responses := []testcluster.Response{response}
		for _, request := range listFencedRequests(cluster, former, video) {
			response, sendErr := cluster.TrySend(request, http.StatusServiceUnavailable)
			responses, err = append(responses, response), errors.Join(err, sendErr)
		}
		for _, response := range responses {
			if response.Response != nil && response.StatusCode != http.StatusServiceUnavailable {
				t.Fatalf("the former process has answered a request: %v", err)
			}
		}
		return err
	})
}

// The former process is paused before the move, and may be the leader. Its replacement has a copy of its directory.
func TestControllerThatWasPausedDuringItsMoveStopsVoting(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Deploy(t, testcluster.Options{})
	cluster.WaitForControllers()
	former := cluster.Controllers[0]
	former.SendSignal(syscall.SIGSTOP)
	cluster.Controllers = cluster.Controllers[1:]
	moved := cluster.AppendController(former.Name, former.Region)
	copiedDirectory := t.TempDir()
	testcluster.Require(t, os.CopyFS(copiedDirectory, os.DirFS(former.DataDirectory)))
	moved.ExtraArguments = []string{"--set=controller.data_directory=" + copiedDirectory}
	t.Cleanup(moved.Kill)
	cluster.WriteTopology()
	testcluster.WaitUntil(t, "the controller is moved", func() error {
		_, err := cluster.TryRun("cluster", "move-controller", "topology.toml", moved.Name, "--yes")
		return err
	})
	cluster.Run("init", "topology.toml", "--update")
	former.SendSignal(syscall.SIGCONT)
	testcluster.WaitUntil(t, "the former process has stopped etcd", func() error {
		if !strings.Contains(former.ReadLog(), "was moved or replaced") {
			return fmt.Errorf("controller=%s has not logged its move", former.Name)
		}
		return nil
	})
	cluster.Start(moved)
	cluster.WaitForControllers()
}
