// These tests hold the alert rules, the Grafana dashboard and their manual against a running cluster.
package monitoring_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/api/admin"
	"github.com/coralreel/coralreel/internal/api/admin/admintest"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

const (
	manualPath       = "../../docs/monitoring.md"
	maxSeriesPerNode = 333
	maxSeriesPerDisk = 11
	// maxFixedSeries bounds the node and its two disks together, without the series of variablePattern. It is 333, less
	// the 14 that those usually have here, plus the 5 of a disk queue.
	maxFixedSeries = 324
)

var (
	// selectorPattern matches a metric's name, and its labels if it has any.
	selectorPattern = regexp.MustCompile(`\b((?:coralreel|process)_[a-z_]+)(?:\{([^}]*)\})?`)
	labelPattern    = regexp.MustCompile(`(\w+)(?:=|!=|=~)\\?"([^"\\]*)`)
	// variablePattern matches the counters that get a series at the first event of its kind, so their number differs between runs.
	variablePattern = regexp.MustCompile(`^coralreel_(http_failed_requests|operation_failures|rpc_peer_health_changes|tombstone_lookups)_total\{`)
	wholeIDPattern  = regexp.MustCompile(`[\w-]{104}`)
)

func readText(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func fetchText(t *testing.T, url string) string {
	t.Helper()
	response, err := http.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("GET %s: status=%d err=%v", url, response.StatusCode, err)
	}
	return string(content)
}

func TestMonitoringMatchesRunningCluster(t *testing.T) {
	cluster := admintest.Start(t, devcluster.Options{Settings: []string{"log.level=debug"}})
	exerciseCluster(t, cluster)
	_, nodeMetrics := cluster.CallAdmin(t, http.MethodGet, "/metrics", "", nil)
	_, clusterMetrics := cluster.CallAdmin(t, http.MethodGet, "/v1/status/metrics", cluster.Token, nil)
	exposition := nodeMetrics + clusterMetrics + fetchText(t, cluster.Controllers[0].MetricsURL)
	t.Run("selectors", func(t *testing.T) { checkSelectors(t, exposition) })
	t.Run("descriptions", func(t *testing.T) { checkDescriptions(t, exposition) })
	t.Run("cardinality", func(t *testing.T) { checkCardinality(t, nodeMetrics+clusterMetrics) })
	t.Run("controllers", func(t *testing.T) { checkControllerMetrics(t, cluster) })
	for _, expected := range []string{"coralreel_cluster_unreachable_nodes 1", "coralreel_cluster_unreachable_controllers 1"} {
		if !strings.Contains(clusterMetrics, expected+"\n") {
			t.Errorf("the cluster's metrics lack %q:\n%s", expected, clusterMetrics)
		}
	}
	cluster.Stop()
	t.Run("logs", func(t *testing.T) { checkLogs(t, cluster) })
}

// exerciseCluster takes a video through its life, with refused requests and failed processes.
func exerciseCluster(t *testing.T, cluster *admintest.Cluster) {
	ctx := t.Context()
	node, err := admin.Connect(ctx, []string{cluster.Nodes[0].AdminURL}, cluster.Token)
	if err != nil {
		t.Fatal(err)
	}
	id, _ := cluster.UploadVideo(t, 600_000)
	admintest.WaitUntil(t, func() error { return node.Demote(ctx, id) })
	_, downloadErr := cluster.Client.Download(ctx, id.String(), io.Discard)
	_, promotionErr := node.Promote(ctx, admin.PromotionRequest{IDs: []string{id.String()}})
	cluster.CallAdmin(t, http.MethodPost, "/v1/videos/"+id.String()+"/demote", cluster.UploadToken, nil)
	if err := errors.Join(downloadErr, promotionErr, cluster.Kill(ctx, "west-0", "west-controller-0"), cluster.Client.Delete(ctx, id.String())); err != nil {
		t.Fatal(err)
	}
	if _, err := cluster.Client.Stat(ctx, id.String()); err == nil {
		t.Error("the deleted video is readable")
	}
}

// checkControllerMetrics starts with two running controllers, and kills one of them.
func checkControllerMetrics(t *testing.T, cluster *admintest.Cluster) {
	waitForSamples := func(controllers []devcluster.ControllerState, expectedCounts map[string]int) {
		admintest.WaitUntil(t, func() error {
			exposition := ""
			for _, controller := range controllers {
				exposition += fetchText(t, controller.MetricsURL)
			}
			for sample, expectedCount := range expectedCounts {
				if actualCount := strings.Count(exposition, "\n"+sample+"\n"); actualCount != expectedCount {
					return fmt.Errorf("sample=%q actualCount=%d expectedCount=%d", sample, actualCount, expectedCount)
				}
			}
			return nil
		})
	}
	waitForSamples(cluster.Controllers[:2], map[string]int{"coralreel_controller_leader 1": 1, "coralreel_controller_quorum 1": 2})
	admintest.WaitUntil(t, func() error { // The epoch rises as the controllers commit the nodes' identities.
		_, nodeMetrics := cluster.CallAdmin(t, http.MethodGet, "/metrics", "", nil)
		nodeEpoch := regexp.MustCompile(`\ncoralreel_map_epoch (\d+)\n`).FindStringSubmatch(nodeMetrics)[1]
		for _, controller := range cluster.Controllers[:2] {
			if !strings.Contains(fetchText(t, controller.MetricsURL), "\ncoralreel_controller_map_epoch "+nodeEpoch+"\n") {
				return fmt.Errorf("controller=%s does not report epoch=%s", controller.Name, nodeEpoch)
			}
		}
		return nil
	})
	if err := cluster.Kill(t.Context(), cluster.Controllers[1].Name); err != nil {
		t.Fatal(err)
	}
	waitForSamples(cluster.Controllers[:1], map[string]int{"coralreel_controller_leader 0": 1, "coralreel_controller_quorum 0": 1})
}

func checkSelectors(t *testing.T, exposition string) {
	for _, path := range []string{"alerts.yml", "alerts_test.yml", "grafana-dashboard.json", manualPath} {
		selectors := selectorPattern.FindAllStringSubmatch(readText(t, path), -1)
		if len(selectors) == 0 {
			t.Errorf("%s names no metric", path)
		}
		for _, selector := range selectors {
			// Prometheus adds the first three, and a test may invent bucket bounds. A local cluster has no public certificate: see TestPublicURLsRunbook.
			labels := slices.DeleteFunc(labelPattern.FindAllStringSubmatch(selector[2], -1), func(label []string) bool {
				return slices.Contains([]string{"job", "instance", "region", "le"}, label[1]) || label[1] == "use" && label[2] == "public"
			})
			patterns := []string{`(?m)^(# TYPE )?` + selector[1] + `[ {]`}
			for _, label := range labels {
				patterns = append(patterns, `(?m)^`+selector[1]+`\{.*\b`+label[1]+`="`+regexp.QuoteMeta(label[2])+`"`)
			}
			for _, pattern := range patterns {
				if !regexp.MustCompile(pattern).MatchString(exposition) {
					t.Errorf("%s: no exported series matches %s", path, selector[0])
				}
			}
		}
	}
}

// checkDescriptions covers the texts to which the manual refers.
func checkDescriptions(t *testing.T, exposition string) {
	for _, match := range regexp.MustCompile(`# TYPE (coralreel_\w+)`).FindAllStringSubmatch(exposition, -1) {
		if !regexp.MustCompile(`# HELP ` + match[1] + ` .+\.\n`).MatchString(exposition) {
			t.Errorf("metric=%s has no sentence of help", match[1])
		}
	}
	for _, rule := range strings.Split(readText(t, "alerts.yml"), "- alert: ")[1:] {
		if !strings.Contains(rule, " summary: ") || !strings.Contains(rule, " first_step: ") {
			t.Errorf("alert=%s lacks a summary or a first_step", strings.Fields(rule)[0])
		}
	}
}

// checkCardinality allows only label values that are short constants or directories: no ID, node name or address fits.
func checkCardinality(t *testing.T, exposition string) {
	constantPattern := regexp.MustCompile(`^([a-z_]{1,24}|[2-5]xx)$`)
	directoryPattern := regexp.MustCompile(`directory="[^"]*"`)
	seriesCounts := map[string]int{} // By disk, with "" for the node's other series.
	fixedCount := 0
	for line := range strings.Lines(exposition) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		seriesCounts[directoryPattern.FindString(line)]++
		if !variablePattern.MatchString(line) {
			fixedCount++
		}
		for _, label := range labelPattern.FindAllStringSubmatch(line, -1) {
			if strings.HasPrefix(line, "coralreel_") && label[1] != "le" && label[1] != "directory" && !constantPattern.MatchString(label[2]) {
				t.Errorf("label %s may be unbounded: %s", label[1], line)
			}
		}
	}
	if fixedCount > maxFixedSeries {
		t.Errorf("the node and its disks have fixedCount=%d series, expected at most %d", fixedCount, maxFixedSeries)
	}
	for directory, seriesCount := range seriesCounts {
		maxCount := maxSeriesPerDisk
		if directory == "" {
			maxCount = maxSeriesPerNode
		}
		if seriesCount > maxCount {
			t.Errorf("seriesCount=%d maxCount=%d %s", seriesCount, maxCount, directory)
		}
	}
}

func checkLogs(t *testing.T, cluster *admintest.Cluster) {
	clusterKey := strings.TrimSpace(readText(t, filepath.Join(cluster.Options.Directory, "deployment", "authority", "cluster.key")))
	paths, err := filepath.Glob(filepath.Join(cluster.Options.Directory, "logs", "*.log"))
	if err != nil || len(paths) < len(cluster.Nodes)+len(cluster.Controllers) {
		t.Fatalf("paths=%q err=%v", paths, err)
	}
	for _, path := range paths {
		for line := range strings.Lines(readText(t, path)) {
			if wholeIDPattern.MatchString(line) || slices.ContainsFunc([]string{cluster.Token, cluster.UploadToken, clusterKey, "PRIVATE KEY"},
				func(secret string) bool { return strings.Contains(line, secret) }) {
				t.Errorf("%s holds a secret or a whole video ID: %s", filepath.Base(path), line)
			}
		}
	}
}
