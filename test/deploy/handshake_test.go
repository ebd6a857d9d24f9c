//go:build external

package deploy

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/coralreel/coralreel/internal/api/admin/admintest"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// BenchmarkNewConnection reports a node's CPU time for one small cached read over TLS, with the connection that it needs.
// A busy node has one client for each core, and an idle one sleeps between 50 reads a second.
func BenchmarkNewConnection(b *testing.B) {
	cluster := admintest.Start(b, devcluster.Options{})
	id, _ := cluster.UploadVideo(b, 2000)
	url := strings.Replace(cluster.Nodes[0].URL, "http:", "https:", 1) + "/v1/videos/" + id.String()
	for _, key := range []string{"ec -pkeyopt ec_paramgen_curve:P-256", "rsa:2048"} {
		path := filepath.Join(b.TempDir(), "server.pem")
		arguments := strings.Fields("req -x509 -nodes -subj /CN=node -addext subjectAltName=IP:127.0.0.1 -newkey " + key)
		if output, err := exec.Command("openssl", append(arguments, "-keyout", path, "-out", path)...).CombinedOutput(); err != nil {
			b.Fatalf("openssl: %v\n%s", err, output)
		}
		testcluster.Require(b, cluster.EnableTLS(b.Context(), path, path))
		pair, err := tls.LoadX509KeyPair(path, path)
		testcluster.Require(b, err)
		roots := x509.NewCertPool()
		roots.AddCert(pair.Leaf)
		state, err := cluster.GetState()
		testcluster.Require(b, err)
		for _, connection := range []string{"kept", "new", "resumed", "new-without-mlkem"} {
			configuration := &tls.Config{RootCAs: roots}
			switch connection {
			case "resumed":
				configuration.ClientSessionCache = tls.NewLRUClientSessionCache(1)
			case "new-without-mlkem":
				configuration.CurvePreferences = []tls.CurveID{tls.X25519}
			}
			for _, load := range []string{"busy", "idle"} {
				b.Run("key="+pair.Leaf.PublicKeyAlgorithm.String()+"/connection="+connection+"/node="+load, func(b *testing.B) {
					startTime := readCPUTime(b, state.Nodes[0].PID)
					if load == "busy" {
						b.RunParallel(func(parallel *testing.PB) { sendReads(b, url, configuration, connection == "kept", parallel.Next) })
					} else {
						sendReads(b, url, configuration, connection == "kept", func() bool { return wait.Sleep(b.Context(), 20*time.Millisecond) && b.Loop() })
					}
					b.ReportMetric(float64((readCPUTime(b, state.Nodes[0].PID)-startTime).Microseconds())/float64(b.N), "node-µs/op")
					b.ReportMetric(0, "ns/op")
				})
			}
		}
	}
}

func sendReads(b *testing.B, url string, configuration *tls.Config, keepsConnection bool, shouldContinue func() bool) {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: configuration}}
	defer client.CloseIdleConnections()
	for shouldContinue() {
		response, err := client.Get(url)
		if err != nil {
			b.Error(err)
			return
		}
		if _, err := io.Copy(io.Discard, response.Body); err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
			b.Errorf("status=%d err=%v", response.StatusCode, err)
		}
		if !keepsConnection {
			client.CloseIdleConnections()
		}
	}
}

// readCPUTime adds up the scheduler's statistics of the threads, which are finer than the ticks of the process.
func readCPUTime(b *testing.B, pid int) (total time.Duration) {
	threads, err := procfs.AllThreads(pid)
	testcluster.Require(b, err)
	for _, thread := range threads {
		statistics, err := thread.Schedstat()
		testcluster.Require(b, err)
		total += time.Duration(statistics.RunningNanoseconds)
	}
	return total
}
