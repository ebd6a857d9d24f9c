//go:build external

package deploy

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/api/admin/admintest"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// routedCluster is a local cluster whose region east is behind both proxies, with routes and without TLS.
type routedCluster struct {
	*admintest.Cluster
	t         *testing.T
	proxyURLs map[string]string
}

func startRoutedCluster(t *testing.T) *routedCluster {
	ports := testcluster.New(t, testcluster.Options{}) // It builds the executable and reserves ports.
	options := devcluster.Options{Executable: ports.NewCommand().Path, RegionRoundTrip: 20 * time.Millisecond}
	cluster := &routedCluster{Cluster: admintest.Start(t, options), t: t}
	site := proxySite{t: t, nodeAddresses: map[string]string{}, allocateAddress: ports.AllocateAddress}
	for _, node := range cluster.Nodes {
		site.nodeAddresses[node.Name] = strings.TrimPrefix(node.URL, "http://")
	}
	site.writeRoutes = func(path string) { cluster.runCommand("routes", "--region", "east", path) }
	cluster.proxyURLs = site.startPlainProxies()
	return cluster
}

func (cluster *routedCluster) runCommand(arguments ...string) []byte {
	cluster.t.Helper()
	var stderr bytes.Buffer
	command := exec.Command(cluster.Options.Executable, append(arguments, "--dir", cluster.Options.Directory)...)
	command.Stderr, command.Dir = &stderr, cluster.Options.Directory
	output, err := command.Output()
	if err != nil {
		cluster.t.Fatalf("coralreel %q: %v\n%s%s", arguments, err, output, &stderr)
	}
	return output
}

func fetchBody(url string) ([]byte, error) {
	// The timeout is far below the 10 minutes for which a proxy waits for a slow node.
	startTime := time.Now()
	response, err := (&http.Client{Timeout: 30 * time.Second}).Get(url)
	if err != nil {
		return nil, attributeToRequest(startTime, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("url=%.50s status=%d body=%s", url, response.StatusCode, body)
	}
	return body, attributeToRequest(startTime, err)
}

func checkVideo(baseURL string, video testcluster.Video) error {
	body, err := fetchBody(baseURL + "/v1/videos/" + video.ID + ".mp4")
	if err == nil && !bytes.Equal(body, video.Content) {
		err = fmt.Errorf("baseURL=%s: wrong content of sizeBytes=%d", baseURL, len(body))
	}
	return err
}

func (cluster *routedCluster) uploadVideo(sizeBytes int) testcluster.Video {
	id, content := cluster.UploadVideo(cluster.t, sizeBytes)
	return testcluster.Video{ID: id.String(), Content: content}
}

// findServingNodes returns the names of the nodes that answer reads during action.
func (cluster *routedCluster) findServingNodes(action func() error) (names []string) {
	pattern := regexp.MustCompile(`coralreel_http_requests_total\{kind="read",status="2xx"\}.*`)
	sampleCounts := func() (counts []string) {
		for _, node := range cluster.Nodes {
			metrics, err := fetchBody(node.AdminURL + "/metrics")
			testcluster.Require(cluster.t, err)
			counts = append(counts, string(pattern.Find(metrics)))
		}
		return counts
	}
	previousCounts := sampleCounts()
	testcluster.Require(cluster.t, action())
	for index, count := range sampleCounts() {
		if count != previousCounts[index] {
			names = append(names, cluster.Nodes[index].Name)
		}
	}
	return names
}

func TestFeedThroughProxies(t *testing.T) {
	cluster := startRoutedCluster(t)
	cluster.checkRouting()
	cluster.runCommand("bench", "prepare", "--size", "real", "--hot-videos", "3", "--reserve-videos", "1", "--cold-videos", "6")
	for _, entry := range [][]string{nil, {"--proxy", cluster.proxyURLs["haproxy"]}, {"--proxy", cluster.proxyURLs["nginx"]}} {
		feed := strings.Fields("bench --workload feed --region east --rate 20 --warm-up 0s --duration 3s")
		cluster.runCommand(append(feed, entry...)...)
	}
	cluster.checkPausedNode()
	cluster.checkIsolatedRegion()
}

func (cluster *routedCluster) checkRouting() {
	t := cluster.t
	videos, err := client.New(client.Options{
		Endpoints: []string{cluster.Nodes[0].URL, cluster.Nodes[1].URL, cluster.Nodes[2].URL}, HedgeDelay: time.Minute,
	})
	testcluster.Require(t, err)
	defer videos.Close()
	const videoCount, maxFailoverCount = 16, 2 // On a busy machine a proxy may rightly fail over.
	var mismatches []string
	for range videoCount {
		video := cluster.uploadVideo(1_200_000)
		names := cluster.findServingNodes(func() error {
			for _, proxyURL := range cluster.proxyURLs {
				testcluster.Require(t, checkVideo(proxyURL, video))
			}
			_, err := videos.Download(t.Context(), video.ID, io.Discard)
			return err
		})
		var placement testcluster.Placement
		_, document := cluster.CallAdmin(t, http.MethodGet, "/v1/videos/"+video.ID+"/placement", cluster.Token, nil)
		testcluster.Require(t, json.Unmarshal([]byte(document), &placement))
		if len(names) != 1 || !slices.Contains(placement.Replicas, struct{ Node string }{names[0]}) {
			mismatches = append(mismatches, fmt.Sprintf("servingNodes=%q replicas=%v", names, placement.Replicas))
		}
	}
	if len(mismatches) > maxFailoverCount {
		t.Errorf("the client and the proxies do not choose one replica:\n%s", strings.Join(mismatches, "\n"))
	}
}

// checkPausedNode reads again after the pause, when the node answers the requests that the proxies have abandoned.
func (cluster *routedCluster) checkPausedNode() {
	var videos []testcluster.Video
	for index := range 40 {
		videos = append(videos, cluster.uploadVideo(1000+index))
	}
	testcluster.Require(cluster.t, cluster.Pause(cluster.t.Context(), "east-1"))
	testcluster.WaitUntilStopped(cluster.t, cluster.Nodes[1].PID)
	for index, video := range videos {
		if index == len(videos)/2 {
			testcluster.Require(cluster.t, cluster.Resume(cluster.t.Context(), "east-1"))
		}
		for _, proxyURL := range cluster.proxyURLs {
			testcluster.Require(cluster.t, checkVideo(proxyURL, video))
		}
	}
}

func (cluster *routedCluster) checkIsolatedRegion() {
	t, video := cluster.t, cluster.uploadVideo(3_000_000)
	cluster.runCommand("demote", video.ID)
	// At stripe.width=3 a whole region can rebuild by itself.
	testcluster.Require(t, cluster.Kill(t.Context(), "east-2"))
	testcluster.Require(t, cluster.Cut(t.Context(), "east"))
	if checkVideo(cluster.Nodes[0].URL, video) == nil {
		t.Fatal("the isolated region serves the cold video")
	}
	for name, proxyURL := range cluster.proxyURLs {
		testcluster.WaitUntil(t, name+" uses the other region", func() error { return checkVideo(proxyURL, video) })
	}
}

// TestProxiesWaitForASlowLink uses a mock node with the delays of a cold read over a full link.
func TestProxiesWaitForASlowLink(t *testing.T) {
	t.Parallel()
	video := testcluster.Video{ID: strings.Repeat("A", 104), Content: []byte("ab")}
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasPrefix(request.URL.Path, "/healthz") {
			writer.Header().Set("Content-Length", "2")
			for index, delay := range []time.Duration{time.Second, 7 * time.Second} {
				time.Sleep(delay)
				_, _ = writer.Write(video.Content[index : index+1])
				_ = http.NewResponseController(writer).Flush()
			}
		}
	}))
	t.Cleanup(node.Close)
	site := newProxySite(t, testcluster.New(t, testcluster.Options{}))
	for name := range site.nodeAddresses {
		site.nodeAddresses[name] = node.Listener.Addr().String()
	}
	for name, proxyURL := range site.startPlainProxies() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testcluster.Require(t, checkVideo(proxyURL, video))
		})
	}
}
