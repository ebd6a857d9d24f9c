//go:build external && linux

package deploy

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

func listWorkers(master *exec.Cmd) []string {
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", master.Process.Pid)) // An error lists none.
	return strings.Fields(string(children))
}

// reloadMaster returns once master has started a new worker.
func reloadMaster(t *testing.T, master *exec.Cmd, signal syscall.Signal) {
	oldWorkers := listWorkers(master)
	testcluster.Require(t, master.Process.Signal(signal))
	testcluster.WaitUntil(t, master.Path+" has a new worker", func() error {
		if !slices.ContainsFunc(listWorkers(master), func(worker string) bool { return !slices.Contains(oldWorkers, worker) }) {
			return fmt.Errorf("oldWorkers=%q", oldWorkers)
		}
		return nil
	})
}

// haproxyUnit stands for the systemd unit of Debian's package, or for a copy of it under another name.
type haproxyUnit struct {
	name, runDirectory string
	hasReloadConf      bool
}

func (site proxySite) newHAProxyUnit(hasReloadConf bool) haproxyUnit {
	return haproxyUnit{"haproxy", filepath.Dir(site.allocateSocketPath()), hasReloadConf}
}

func (unit haproxyUnit) listVariables(t *testing.T) []string {
	variables := []string{"PIDFILE=" + unit.runDirectory + "/haproxy.pid", "INVOCATION_ID=" + rand.Text()}
	if !unit.hasReloadConf {
		return variables
	}
	reloadConf, err := os.ReadFile(testcluster.GetSourcePath("deploy/haproxy/reload.conf"))
	testcluster.Require(t, err)
	for line := range strings.SplitSeq(string(reloadConf), "\n") {
		if variable, isVariable := strings.CutPrefix(line, "Environment="); isVariable {
			variables = append(variables, strings.NewReplacer("=/run", "="+unit.runDirectory, "%N", unit.name).Replace(variable))
		}
	}
	return variables
}

// reloadableHAProxy has a master process, and the commands of deploy/haproxy/reload.conf.
type reloadableHAProxy struct {
	t                                        *testing.T
	master                                   *exec.Cmd
	configurationPath, socketPath, statePath string
}

// startReloadableHAProxy has the variables of a unit with reload.conf.
func (site proxySite) startReloadableHAProxy(configurationPath, address string) reloadableHAProxy {
	return site.startHAProxyMaster(configurationPath, address, site.newHAProxyUnit(true).listVariables(site.t))
}

func (site proxySite) startHAProxyMaster(configurationPath, address string, variables []string) reloadableHAProxy {
	haproxy := reloadableHAProxy{t: site.t, configurationPath: configurationPath, socketPath: site.allocateSocketPath()}
	for _, variable := range variables {
		if path, isState := strings.CutPrefix(variable, "CORALREEL_SERVER_STATE="); isState {
			haproxy.statePath = path
			testcluster.Require(site.t, os.WriteFile(path, []byte("1\n"), 0o600))
		}
	}
	haproxy.master = exec.Command("haproxy", "-W", "-db", "-f", configurationPath, "-S", haproxy.socketPath)
	haproxy.master.Env = append(os.Environ(), variables...)
	site.startProxy(haproxy.master, address)
	return haproxy
}

func (haproxy reloadableHAProxy) saveState() {
	if haproxy.statePath == "" {
		return
	}
	// The master answers nothing, and ignores the signal, until it has finished its previous start.
	testcluster.WaitUntil(haproxy.t, "save-state.sh saves a server", func() error {
		save := exec.Command(testcluster.GetSourcePath("deploy/haproxy/save-state.sh"), haproxy.configurationPath, haproxy.socketPath)
		save.Env = haproxy.master.Env
		output, err := save.CombinedOutput()
		if state, _ := os.ReadFile(haproxy.statePath); err != nil || !strings.Contains(string(state), "127.0.0.1") {
			return errors.Join(err, fmt.Errorf("output=%q state=%q", output, state))
		}
		return nil
	})
}

func (haproxy reloadableHAProxy) reload() {
	haproxy.saveState()
	reloadMaster(haproxy.t, haproxy.master, syscall.SIGUSR2)
}

// sendOnNewConnection returns the answering mock node. A reload may close an idle connection as it gets a request.
func sendOnNewConnection(t *testing.T, method, url string) (nodeName string) {
	client := &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	request, err := http.NewRequest(method, url, nil)
	testcluster.Require(t, err)
	response, err := client.Do(request)
	testcluster.Require(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("status=%d body=%q err=%v", response.StatusCode, body, err)
	}
	return string(body)
}

// failingNode is east-1. It fails its checks, and once isSlow is set it takes until their timeout for that.
// A reload that forgot its state would thus send it requests for a second.
type failingNode struct {
	isSlow     atomic.Bool
	checkCount atomic.Int64
}

func (node *failingNode) serveRequest(nodeName string, writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	if nodeName == routedNodeName && strings.Contains(request.URL.Path, "health") {
		if node.checkCount.Add(1); node.isSlow.Load() {
			wait.Sleep(request.Context(), time.Minute)
		}
		writer.WriteHeader(http.StatusInternalServerError)
	}
	_, _ = io.WriteString(writer, nodeName+string(body))
}

// configurationWriters adapt each shipped file of HAProxy to a mock site, and return its path.
var configurationWriters = map[string]func(site proxySite, address string) string{
	"nodes": func(site proxySite, address string) string {
		// Each server that starts down is a warning, so this cannot have zero-warning.
		return site.writeHAProxyConfiguration("bind :443", "bind "+address, " ssl crt", " #", "default-server ssl", "#", "no strict-limits", "")
	},
	"gateways": func(site proxySite, address string) string {
		return writePlainS3Configuration(site, address, site.nodeAddresses["east-0"], site.nodeAddresses[routedNodeName])
	},
}

func TestHAProxyKeepsAFailedServerDownInAReload(t *testing.T) {
	t.Parallel()
	for name, writeConfiguration := range configurationWriters {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var node failingNode
			site := newMockSite(t, node.serveRequest)
			address := site.allocateAddress()
			haproxy := site.startReloadableHAProxy(writeConfiguration(site, address), address)
			url := "http://" + address + "/v1/videos?"
			waitUntilAvoided(t, http.MethodPost, url, routedNodeName)
			waitUntilAtLeast(t, &node.checkCount, 10)
			node.isSlow.Store(true)
			haproxy.reload()
			for startTime := time.Now(); time.Since(startTime) < time.Second; time.Sleep(5 * time.Millisecond) {
				if sendOnNewConnection(t, http.MethodPost, url) == routedNodeName {
					t.Fatal("an upload reached the failed server")
				}
			}

			// HAProxy restores the former port of each server in its state file.
			movedNode := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				_, _ = io.WriteString(writer, "moved")
			}))
			t.Cleanup(movedNode.Close)
			configuration, err := os.ReadFile(haproxy.configurationPath)
			testcluster.Require(t, err)
			movedConfiguration := strings.ReplaceAll(string(configuration), site.nodeAddresses[routedNodeName], movedNode.Listener.Addr().String())
			testcluster.Require(t, os.WriteFile(haproxy.configurationPath, []byte(movedConfiguration), 0o600))
			haproxy.reload()
			testcluster.WaitUntil(t, "the server gets requests at its new port", func() error {
				if nodeName := sendOnNewConnection(t, http.MethodGet, "http://"+address+mockVideoPath); nodeName != "moved" {
					return fmt.Errorf("nodeName=%s", nodeName)
				}
				return nil
			})
		})
	}
}

// checkReloadCounts expects the master to report reloadCount reloads, of which failureCount have failed since the last success.
func (haproxy reloadableHAProxy) checkReloadCounts(reloadCount, failureCount int) error {
	expected := fmt.Sprintf(" %d [failed: %d]", reloadCount, failureCount)
	query := exec.Command("socat", "-t", "5", "-", "UNIX-CONNECT:"+haproxy.socketPath)
	query.Stdin = strings.NewReader("show proc; quit\n")
	if output, err := query.CombinedOutput(); !strings.Contains(string(output), expected) {
		return errors.Join(err, fmt.Errorf("output=%q expected=%q", output, expected))
	}
	return nil
}

func (haproxy reloadableHAProxy) waitForReloadCounts(reloadCount, failureCount int) {
	testcluster.WaitUntil(haproxy.t, "the master reports its reloads", func() error { return haproxy.checkReloadCounts(reloadCount, failureCount) })
}

// startFailingReload adds a listener whose port is in use. The new process pauses the listeners of the running one while it retries the bind.
func (haproxy reloadableHAProxy) startFailingReload(address string) (originalConfiguration []byte) {
	t := haproxy.t
	conflictingListener, err := net.Listen("tcp", address)
	testcluster.Require(t, err)
	t.Cleanup(func() { _ = conflictingListener.Close() })
	originalConfiguration, err = os.ReadFile(haproxy.configurationPath)
	testcluster.Require(t, err)
	configuration := fmt.Sprintf("%s\nfrontend statistics\n    bind %s\n    stats enable\n", originalConfiguration, address)
	testcluster.Require(t, os.WriteFile(haproxy.configurationPath, []byte(configuration), 0o600))
	haproxy.waitForReloadCounts(0, 0) // The master ignores the signal until it has started.
	haproxy.saveState()
	testcluster.Require(t, haproxy.master.Process.Signal(syscall.SIGUSR2))
	return originalConfiguration
}

// relayedSite has mock servers that count the health checks from the relay of the HAProxy at address.
type relayedSite struct {
	proxySite
	address           string
	relayedCheckCount atomic.Int64
}

func newRelayedSite(t *testing.T) *relayedSite {
	site := &relayedSite{}
	site.proxySite = newMockSite(t, func(_ string, _ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodOptions || request.Method == http.MethodHead {
			site.relayedCheckCount.Add(1)
		}
	})
	site.address = site.allocateAddress()
	return site
}

func (site *relayedSite) checkRead() error {
	if status, err := sendWithTimeout(site.t, http.MethodGet, "http://"+site.address+mockVideoPath, 0, 10*time.Second); status != http.StatusOK {
		return errors.Join(err, fmt.Errorf("status=%d", status))
	}
	return nil
}

func (site *relayedSite) waitUntilServing() {
	waitUntilAtLeast(site.t, &site.relayedCheckCount, site.relayedCheckCount.Load()+20)
	testcluster.WaitUntil(site.t, "a read succeeds", site.checkRead)
}

func TestHAProxyServesAfterAReloadThatCannotBind(t *testing.T) {
	t.Parallel()
	for name, writeConfiguration := range configurationWriters {
		for _, hasReloadConf := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/hasReloadConf=%t", name, hasReloadConf), func(t *testing.T) {
				t.Parallel()
				site := newRelayedSite(t)
				haproxy := site.startHAProxyMaster(writeConfiguration(site.proxySite, site.address), site.address, site.newHAProxyUnit(hasReloadConf).listVariables(t))
				site.waitUntilServing()

				originalConfiguration := haproxy.startFailingReload(site.allocateAddress())
				haproxy.waitForReloadCounts(1, 1)
				site.waitUntilServing()

				testcluster.Require(t, os.WriteFile(haproxy.configurationPath, originalConfiguration, 0o600))
				haproxy.reload()
				haproxy.waitForReloadCounts(2, 0)
				site.waitUntilServing()
			})
		}
	}
}

// See journal/bugs/proxies/failed-reload-stopped-haproxy.md.
func TestHAProxyWithoutSystemdServesAfterAReloadThatCannotBind(t *testing.T) {
	t.Parallel()
	for name, writeConfiguration := range configurationWriters {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := newRelayedSite(t)
			haproxy := site.startHAProxyMaster(writeConfiguration(site.proxySite, site.address), site.address, nil)
			site.waitUntilServing()
			workerID, err := strconv.Atoi(listWorkers(haproxy.master)[0])
			testcluster.Require(t, err)
			workerProcess, err := os.FindProcess(workerID)
			testcluster.Require(t, err)
			// A further SIGTTOU of the reload can suspend the worker as it exits, and the master then waits for it forever.
			defer func() { _, _ = workerProcess.Kill(), haproxy.master.Process.Kill() }() // Either may have exited.
			haproxy.startFailingReload(site.allocateAddress())
			testcluster.WaitUntil(t, "the reload has failed, or the worker has exited", func() error {
				if len(listWorkers(haproxy.master)) == 0 {
					return nil
				}
				return haproxy.checkReloadCounts(1, 1)
			})
			knownbug.ExpectFailure(t, site.checkRead())
		})
	}
}

// The second instance would replace a shared socket, and get the checks of the first. Its unit is a copy, with the same PIDFILE.
func TestHAProxiesOfOneMachineShareNoFile(t *testing.T) {
	t.Parallel()
	nodes, gateways := newRelayedSite(t), newRelayedSite(t)
	unit := nodes.newHAProxyUnit(true)
	first := nodes.startHAProxyMaster(configurationWriters["nodes"](nodes.proxySite, nodes.address), nodes.address, unit.listVariables(t))
	unit.name = "haproxy-s3"
	second := gateways.startHAProxyMaster(configurationWriters["gateways"](gateways.proxySite, gateways.address), gateways.address, unit.listVariables(t))
	gateways.waitUntilServing()
	nodes.waitUntilServing()
	if first.statePath == second.statePath {
		t.Errorf("both instances have statePath=%s", first.statePath)
	}
}

// The former worker sends no health checks, so it sees no response of any node while the verification lasts.
func TestHAProxyKeepsASlowVerificationThroughAReload(t *testing.T) {
	t.Parallel()
	path := mockVideoPath + "/verification"
	var verificationCount, checkCount atomic.Int64
	site := newMockSite(t, func(_ string, _ http.ResponseWriter, request *http.Request) {
		if request.URL.Path != path {
			checkCount.Add(1)
		} else if verificationCount.Add(1) == 1 {
			wait.Sleep(request.Context(), 5*time.Second)
		}
	})
	address := site.allocateAddress()
	haproxy := site.startReloadableHAProxy(configurationWriters["nodes"](site, address), address)
	waitUntilAtLeast(t, &checkCount, 30)
	haproxy.saveState()
	results := make(chan error, 1)
	go func() {
		results <- checkRequest(t, "http://"+address, hungRequest{http.MethodGet, path, 0, http.StatusOK}, time.Minute)
	}()
	waitUntilAtLeast(t, &verificationCount, 1)
	reloadMaster(t, haproxy.master, syscall.SIGUSR2)
	if err := <-results; err != nil || verificationCount.Load() != 1 {
		t.Errorf("error=%v verificationCount=%d, expected one verification", err, verificationCount.Load())
	}
}
