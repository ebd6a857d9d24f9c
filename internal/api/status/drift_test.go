package status

import (
	"fmt"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
)

func buildUniformCluster(nodesPerRegion int) *Cluster {
	cluster := buildHealthyCluster(nodesPerRegion)
	for index := range cluster.Nodes {
		cluster.Nodes[index].Settings = protocol.SettingsSummary{
			Shared: map[string]string{"repair.delay": "15m"}, Sized: map[string]string{"cache.memory_bytes": "1GiB"}, Hardware: "small",
		}
	}
	return cluster
}

func TestSettingsDrift(t *testing.T) {
	for _, testCase := range []struct {
		name, expectedSummary, expectedNodes string
		changeCluster                        func(*Cluster)
	}{
		{"silent node", "", "", func(cluster *Cluster) { cluster.disconnectNode(1) }},
		{"larger machine", "", "", func(cluster *Cluster) {
			cluster.Nodes[1].Settings.Sized["cache.memory_bytes"] = "8GiB"
			cluster.Nodes[1].Settings.Hardware = "large"
		}},
		{"equal machine", "cache.memory_bytes is 0 instead of 1GiB on east-1.", "east-1", func(cluster *Cluster) {
			cluster.Nodes[1].Settings.Sized["cache.memory_bytes"] = "0"
		}},
		{"shared key on a larger machine", "repair.delay is 1h instead of 15m on east-0.", "east-0", func(cluster *Cluster) {
			cluster.Nodes[0].Settings.Shared["repair.delay"] = "1h"
			cluster.Nodes[0].Settings.Hardware = "large"
		}},
		{"controller", "repair.delay is 1m instead of 15m on west-controller.", "", func(cluster *Cluster) {
			cluster.ControlPlane.Controllers[2].Settings.Shared = map[string]string{"repair.delay": "1m"}
		}},
		{"rejection", "cache.memory_bytes of the cluster is rejected by east-2.", "east-2", func(cluster *Cluster) {
			cluster.Nodes[2].Settings.Sized["cache.memory_bytes"] = "256MiB"
			cluster.Nodes[2].Settings.Rejections = protocol.Rejections{"cache.memory_bytes": "too large"}
		}},
	} {
		cluster := buildUniformCluster(3)
		testCase.changeCluster(cluster)
		finding := detectSettingsDrift(cluster)
		if strings.TrimPrefix(finding.Summary, "Settings drift: ") != testCase.expectedSummary || strings.Join(finding.Nodes, " ") != testCase.expectedNodes {
			t.Errorf("%s: finding=%+v", testCase.name, finding)
		}
	}
}

func TestDriftOfLargeClusterHasShortSummary(t *testing.T) {
	cluster := buildUniformCluster(800)
	for index := range cluster.Nodes {
		cluster.Nodes[index].Settings.Shared["repair.delay"] = fmt.Sprint(index%100, "s")
	}
	if finding := detectSettingsDrift(cluster); len(finding.Summary) > 600 || len(finding.Nodes) != 2400-24 {
		t.Errorf("nodeCount=%d summary=%s", len(finding.Nodes), finding.Summary)
	}
}
