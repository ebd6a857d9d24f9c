package status

import (
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestGroupIsUnassessedWhileFailedFastVolumesMayHideVideos(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 9, 10)
	for _, isRebuilt := range []bool{false, true} {
		summaries := slices.Repeat([]*wire.Summary{{IsSynced: true, HasAllVolumes: isRebuilt, LacksVideos: !isRebuilt}}, 27)
		if health := assessSummaries(clusterMap, summaries, Report{FailedVolumes: 1}); clusterMap.IsWithinFaultBudget(0, health.silentCandidates) != isRebuilt {
			t.Errorf("isRebuilt=%t health=%+v", isRebuilt, health)
		}
	}
}

func TestOpeningDiskIsNotToBeReplaced(t *testing.T) {
	cluster := buildHealthyCluster(3)
	node := &cluster.Nodes[1]
	node.FailedVolumes, node.Disks = 1, []Disk{{Directory: "/a", State: DiskFailed, Failure: blobstore.ErrOpening.Error()}}
	if finding := detectFailedDisks(cluster); finding.Verdict != VerdictDegraded || finding.Summary != "A disk is still opening: east-1:/a." {
		t.Errorf("finding=%+v", finding)
	}
	node = &cluster.Nodes[2]
	node.FailedVolumes, node.Disks = 1, []Disk{{Directory: "/b", State: DiskFailed, Failure: "EIO"}}
	if finding := detectFailedDisks(cluster); finding.Summary != "A disk has failed: east-2:/b. A disk is still opening: east-1:/a." ||
		!strings.Contains(finding.FirstStep, "--node east-2") {
		t.Errorf("finding=%+v", finding)
	}
}
