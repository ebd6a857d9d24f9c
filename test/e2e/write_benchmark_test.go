//go:build external

package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os/exec"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// BenchmarkUploadAndDemotion uploads to 30 nodes at a constant rate while the policy demotes, and reports the cost of one
// video summed over the nodes. Its counts must stay within their budgets. Run it with -benchtime 5s.
func BenchmarkUploadAndDemotion(b *testing.B) {
	const halfLife, warmUpHalfLives = time.Second, 9
	metricsByUnit := map[string]string{
		"cpu-s/video": "process_cpu_seconds_total", "allocs/video": "go_memstats_mallocs_total", "B/video": "go_memstats_alloc_bytes_total",
		"fsyncs/video": "coralreel_storage_sync_seconds", "demotions/video": "coralreel_demotions_total",
	}
	for _, testCase := range []struct {
		sizeBytes, videosPerSecond int
		budget                     map[string]float64
	}{
		{smallBytes, 480, map[string]float64{"allocs/video": 950, "B/video": 220e3, "fsyncs/video": 9}},
		{1000 * smallBytes, 12, map[string]float64{"allocs/video": 16000, "B/video": 10e6, "fsyncs/video": 45}},
	} {
		b.Run(fmt.Sprint(testCase.sizeBytes), func(b *testing.B) {
			state := startBenchmarkCluster(b, "heat.half_life="+halfLife.String())
			content, ticks := generateContent(testCase.sizeBytes), time.Tick(time.Second/time.Duration(testCase.videosPerSecond))
			var uploads sync.WaitGroup
			defer uploads.Wait()
			uploadCount := 0
			startUpload := func() {
				<-ticks
				uploadCount++
				url := state.Nodes[uploadCount%len(state.Nodes)].URL + "/v1/videos"
				uploads.Go(func() {
					received, err := sendRequest(http.MethodPost, url, content, "Authorization", "Bearer "+state.Token)
					if err != nil || received.status != http.StatusCreated {
						b.Errorf("upload: status=%d err=%v", received.status, err)
					}
				})
			}
			for startedAt := time.Now(); time.Since(startedAt) < warmUpHalfLives*halfLife; {
				startUpload()
			}
			before := sumCounters(b, state)
			for b.Loop() {
				startUpload()
			}
			after := sumCounters(b, state)
			costs := map[string]float64{}
			for unit, name := range metricsByUnit {
				costs[unit] = (after[name] - before[name]) / float64(b.N)
				b.ReportMetric(costs[unit], unit)
			}
			for unit, maxCost := range testCase.budget {
				if costs[unit] > maxCost {
					b.Fatalf("%s exceeds maxCost=%g: costs=%v", unit, maxCost, costs)
				}
			}
		})
	}
}

func startBenchmarkCluster(b *testing.B, setting string) devcluster.State {
	directory := b.TempDir()
	runDev := func(arguments ...string) {
		if output, err := exec.Command(executable, append([]string{"dev", "--dir", directory}, arguments...)...).CombinedOutput(); err != nil {
			b.Fatalf("dev %q: %v\n%s", arguments, err, output)
		}
	}
	basePort := strconv.Itoa(testcluster.ReservePorts(b, portsPerCluster))
	b.Cleanup(func() { runDev("down") })
	runDev("up", "--detach", "--base-port", basePort, "--set", "http.drain_period=0s", "--set", setting)
	state, err := devcluster.ReadState(directory)
	if err != nil {
		b.Fatal(err)
	}
	return state
}

// sumCounters returns each counter, and each histogram's sample count, summed over the nodes and the labels.
func sumCounters(b *testing.B, state devcluster.State) map[string]float64 {
	sums := map[string]float64{}
	for _, node := range state.Nodes {
		received, err := sendRequest(http.MethodGet, node.AdminURL+"/metrics", nil)
		if err != nil {
			b.Fatal(err)
		}
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(bytes.NewReader(received.body))
		if err != nil {
			b.Fatal(err)
		}
		for name, family := range families {
			for _, metric := range family.GetMetric() {
				sums[name] += metric.GetCounter().GetValue() + float64(metric.GetHistogram().GetSampleCount())
			}
		}
	}
	return sums
}
