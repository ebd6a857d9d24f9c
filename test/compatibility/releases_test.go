//go:build external

package compatibility

import (
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// TestDataOfEveryReleaseOpens builds each release from the repository's history, and opens what it has just written.
// A fixture could not show that heat and pins survive, because both end with time.
func TestDataOfEveryReleaseOpens(t *testing.T) {
	for _, release := range []string{"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			isFirst := release == "0.1.0" // It has no TLS, stores no heat and no pin, and exports no deletion.
			width, sizesBytes := 3, []int{5_000, 600_000}
			if release == "0.6.0" {
				width, sizesBytes = startShardWidth, append(sizesBytes, startShardVideoBytes)
			}
			cluster := testcluster.Deploy(t, testcluster.Options{
				Executable: testcluster.BuildRelease(t, release), StripeWidth: width, PredatesTLS: isFirst,
				Settings: []string{`http.drain_period = "0s"`},
			})
			videos := storeVideos(cluster, sizesBytes...)
			pinned := videos[slices.IndexFunc(videos, func(stored storedVideo) bool { return stored.Tier == "promoted" })]
			expectHeatAndPin := func() {}
			if !isFirst {
				expectHeatAndPin = heatVideo(t, cluster, pinned)
			}
			// The restart writes the indexes and the heat. The kill leaves the later records in the log alone.
			restartProcesses(cluster, cluster.Executable, cluster.Nodes...)
			videos = append(videos, storeVideos(cluster, 100)...)
			cluster.Run("export", "export")
			cluster.WaitUntilHealthy()

			releaseExecutable := cluster.Executable
			if release == testcluster.PreviousRelease { // It is also the target of a rollback.
				for _, executable := range []string{"", releaseExecutable} {
					restartProcesses(cluster, executable, cluster.GetProcesses()...)
					expectHeatAndPin()
					checkStoredCluster(t, cluster, videos)
				}
			}
			cluster.Executable = ""
			for _, expectedOutput := range []string{"Applied.", "Nothing to do"} {
				killAndRestart(cluster)
				expectHeatAndPin()
				checkStoredCluster(t, cluster, videos)
				if !isFirst {
					checkDemotionThatKeepsPins(t, cluster, pinned)
				}
				if output := finalizeUpgrade(t, cluster); !strings.Contains(output, expectedOutput) {
					t.Errorf("output=%q, expected %q", output, expectedOutput)
				}
			}
			cluster.Demote(pinned.getVideo())
			if !isFirst { // Its topology would first need the plaintext key.
				checkAddedNode(t, cluster, releaseExecutable)
			}
			cluster.Stop(cluster.GetProcesses()...)
			if isFirst {
				videos = slices.DeleteFunc(videos, func(stored storedVideo) bool { return stored.Tier == tierDeleted })
			}
			checkImport(t, cluster.Directory, videos)
		})
	}
}

// restartProcesses stops all of processes, and then starts them with executable.
func restartProcesses(cluster *testcluster.Cluster, executable string, processes ...*testcluster.Process) {
	cluster.Stop(processes...)
	cluster.Executable = executable
	cluster.Start(processes...)
	cluster.WaitUntilHealthy()
}

func killAndRestart(cluster *testcluster.Cluster) {
	cluster.Stop(cluster.Controllers...)
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	cluster.Start(cluster.GetProcesses()...)
	cluster.WaitUntilHealthy()
}

func checkDemotionThatKeepsPins(t *testing.T, cluster *testcluster.Cluster, pinned storedVideo) {
	unpinned := cluster.Upload([]byte("an unpinned video"))
	cluster.Run("demote", "--keep-pins", pinned.ID, unpinned.ID)
	for expectedTier, subject := range map[string]testcluster.Video{"promoted": pinned.getVideo(), "cold": unpinned} {
		if placement, err := cluster.FetchPlacement(subject); err != nil || placement.Tier != expectedTier {
			t.Errorf("placement=%+v expectedTier=%s err=%v", placement, expectedTier, err)
		}
	}
	cluster.WaitUntilHealthy()
}

// checkAddedNode adds a node to a finalized cluster, whose other bootstrap maps have the old format version.
func checkAddedNode(t *testing.T, cluster *testcluster.Cluster, releaseExecutable string) {
	added := cluster.AppendNode("east-added", "east")
	cluster.WriteTopology()
	cluster.Run("cluster", "add", "topology.toml", "--yes")
	cluster.Run("init", "topology.toml", "--add")
	cluster.Executable = releaseExecutable
	_, err := cluster.TryRun(append(added.GetArguments(), "--initialize", "--format-only")...)
	if err == nil || !regexp.MustCompile(`format version|exceeds newestFormatVersion`).MatchString(err.Error()) {
		t.Errorf("err=%v, expected the old release to reject the added node's map", err)
	}
	cluster.Executable = ""
	added.Format("--initialize")
	cluster.Start(added)
	cluster.WaitUntilHealthy()
}

// regionPolicy is the part of a video's explanation that depends on stored heat and pins.
type regionPolicy struct {
	DecayedViews []float64 `json:"decayed_views"`
	PinnedUntil  time.Time `json:"pinned_until"`
}

func fetchEastPolicy(cluster *testcluster.Cluster, stored storedVideo) (policy regionPolicy, err error) {
	var explanation struct {
		Regions []struct {
			Region string
			Policy regionPolicy
		}
	}
	err = cluster.CallAdmin(http.MethodGet, "/v1/videos/"+stored.ID+"/explanation", &explanation)
	for _, region := range explanation.Regions {
		if region.Region == "east" {
			policy = region.Policy
		}
	}
	return policy, err
}

// heatVideo reads a video that is pinned in east. The result waits until east has most of those views, and that pin.
func heatVideo(t *testing.T, cluster *testcluster.Cluster, pinned storedVideo) (expectHeatAndPin func()) {
	const viewCount = 100 // Far above the views that checkStoredVideo adds.
	for range viewCount {
		testcluster.Require(t, cluster.CheckVideo(cluster.Nodes[0].URL, pinned.getVideo()))
	}
	original, err := fetchEastPolicy(cluster, pinned)
	if err != nil || original.PinnedUntil.IsZero() {
		t.Fatalf("policy=%+v err=%v, expected a pin", original, err)
	}
	expectHeatAndPin = func() {
		t.Helper()
		testcluster.WaitUntil(t, "east has the heat and the pin", func() error {
			actual, err := fetchEastPolicy(cluster, pinned)
			hasHeat := slices.ContainsFunc(actual.DecayedViews, func(views float64) bool { return views > viewCount/2 })
			if err == nil && (!hasHeat || actual.PinnedUntil.Sub(original.PinnedUntil).Abs() > time.Second) {
				return fmt.Errorf("policy=%+v, expected viewCount=%d and pinnedUntil=%v", actual, viewCount, original.PinnedUntil)
			}
			return err
		})
	}
	expectHeatAndPin()
	return expectHeatAndPin
}

// checkImport imports the export in sourceDirectory into a new cluster with the same cluster key.
func checkImport(t *testing.T, sourceDirectory string, videos []storedVideo) {
	successor := testcluster.Deploy(t, testcluster.Options{
		InitArguments: []string{"--authority", filepath.Join(sourceDirectory, "deployment", "authority")},
	})
	successor.Run("import", filepath.Join(sourceDirectory, "export"))
	for _, stored := range videos {
		if stored.Tier != tierDeleted {
			stored.Tier = "cold"
			stored.wasRead = false
		}
		checkStoredVideo(t, successor, stored)
	}
}
