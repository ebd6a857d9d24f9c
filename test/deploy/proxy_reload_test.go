//go:build external && linux

package deploy

import (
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
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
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

// reloadableHAProxy has a master process, and the variables and the commands of deploy/haproxy/reload.conf.
type reloadableHAProxy struct {
	t                                        *testing.T
	master                                   *exec.Cmd
	configurationPath, socketPath, statePath string
}

func (site proxySite) startReloadableHAProxy(configurationPath, address string) reloadableHAProxy {
	socketPath := site.allocateSocketPath()
	runDirectory := filepath.Dir(socketPath)
	statePath := filepath.Join(runDirectory, "haproxy-server-state")
	testcluster.Require(site.t, os.WriteFile(statePath, []byte("1\n"), 0o600))
	master := exec.Command("haproxy", "-W", "-db", "-f", configurationPath, "-S", socketPath)
	master.Env = os.Environ()
	unit, err := os.ReadFile(testcluster.GetSourcePath("deploy/haproxy/reload.conf"))
	testcluster.Require(site.t, err)
	for line := range strings.SplitSeq(string(unit), "\n") {
		if variable, isVariable := strings.CutPrefix(line, "Environment="); isVariable {
			master.Env = append(master.Env, strings.Replace(variable, "=/run", "="+runDirectory, 1))
		}
	}
	site.startProxy(master, address)
	return reloadableHAProxy{site.t, master, configurationPath, socketPath, statePath}
}

func (haproxy reloadableHAProxy) saveState() {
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

// waitForReloadCounts returns once the master reports reloadCount reloads, of which failureCount have failed since the last success.
func (haproxy reloadableHAProxy) waitForReloadCounts(reloadCount, failureCount int) {
	expected := fmt.Sprintf(" %d [failed: %d]", reloadCount, failureCount)
	testcluster.WaitUntil(haproxy.t, "the master reports"+expected, func() error {
		query := exec.Command("socat", "-t", "5", "-", "UNIX-CONNECT:"+haproxy.socketPath)
		query.Stdin = strings.NewReader("show proc; quit\n")
		if output, err := query.CombinedOutput(); !strings.Contains(string(output), expected) {
			return errors.Join(err, fmt.Errorf("output=%q", output))
		}
		return nil
	})
}

// The new process pauses the listeners of the running one while it retries the bind.
func TestHAProxyServesAfterAReloadThatCannotBind(t *testing.T) {
	t.Parallel()
	for name, writeConfiguration := range configurationWriters {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var relayedCheckCount atomic.Int64
			site := newMockSite(t, func(_ string, _ http.ResponseWriter, request *http.Request) {
				if request.Method == http.MethodOptions || request.Method == http.MethodHead {
					relayedCheckCount.Add(1)
				}
			})
			address := site.allocateAddress()
			haproxy := site.startReloadableHAProxy(writeConfiguration(site, address), address)
			waitUntilServing := func() {
				waitUntilAtLeast(t, &relayedCheckCount, relayedCheckCount.Load()+20)
				testcluster.WaitUntil(t, "a read succeeds", func() error {
					if status, err := sendWithTimeout(t, http.MethodGet, "http://"+address+mockVideoPath, 0, 10*time.Second); status != http.StatusOK {
						return errors.Join(err, fmt.Errorf("status=%d", status))
					}
					return nil
				})
			}
			waitUntilServing()

			conflictingListener, err := net.Listen("tcp", site.allocateAddress())
			testcluster.Require(t, err)
			defer conflictingListener.Close()
			configuration, err := os.ReadFile(haproxy.configurationPath)
			testcluster.Require(t, err)
			conflictingConfiguration := fmt.Sprintf("%s\nfrontend statistics\n    bind %s\n    stats enable\n", configuration, conflictingListener.Addr())
			testcluster.Require(t, os.WriteFile(haproxy.configurationPath, []byte(conflictingConfiguration), 0o600))
			haproxy.saveState()
			testcluster.Require(t, haproxy.master.Process.Signal(syscall.SIGUSR2))
			haproxy.waitForReloadCounts(1, 1)
			waitUntilServing()

			testcluster.Require(t, os.WriteFile(haproxy.configurationPath, configuration, 0o600))
			haproxy.reload()
			haproxy.waitForReloadCounts(2, 0)
			waitUntilServing()
		})
	}
}
