// Package compatibility opens the stored data of earlier releases with the current executable.
//
// Each testdata/NAME.tar.gz is a stopped cluster with 3 controllers. It has the stripe width and the nodes per region
// of getFixtureWidth:
//
//	videos.json   the ID, size and tier of each video; generateContent gives its bytes
//	deployment/   the output of `coralreel init`, without certificates, their keys and tokens
//	data/NAME/    the volumes of a node, or the etcd data of a controller
//
// Its only secret is a cluster key that protects nothing. The test issues new certificates, so none expires.
// Never regenerate a fixture. When a stored format changes, add one that the new code wrote:
//
//	go test ./test/compatibility -run TestCreateFixture -fixture NAME [-executable PATH]
package compatibility

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

const (
	// The stored maps fix the addresses. No other test uses this loopback address.
	fixtureHost     = "127.0.29.1"
	fixtureBasePort = 29900

	tierDeleted = "deleted"

	// Release 0.6.0 gives start shards to a cold video of 2 MB or more, from this stripe width on.
	startShardWidth      = 4
	startShardVideoBytes = 2_100_000
)

// storedVideo is one element of videos.json.
type storedVideo struct {
	ID        string `json:"id"`
	SizeBytes int    `json:"size_bytes"`
	Tier      string `json:"tier"`
	// wasRead means that an earlier check has given the video views, for which the policy may promote a cold one.
	wasRead bool
}

func TestMain(m *testing.M) { testcluster.RunTests(m) }

// generateContent repeats a random pattern, so that the archive compresses. The pattern's length is
// prime, so every chunk and fragment starts at another position of it.
func generateContent(sizeBytes int) []byte {
	const patternBytes = 1021
	random, content := rand.NewPCG(uint64(sizeBytes), 0), make([]byte, sizeBytes)
	for index := range content {
		if index < patternBytes {
			content[index] = byte(random.Uint64())
		} else {
			content[index] = content[index-patternBytes]
		}
	}
	return content
}

func (stored storedVideo) getVideo() testcluster.Video {
	return testcluster.Video{ID: stored.ID, Content: generateContent(stored.SizeBytes)}
}

func TestStoredClustersStayReadable(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.tar.gz")
	if len(paths) == 0 {
		t.Fatalf("testdata has no fixture: err=%v", err)
	}
	for _, path := range paths {
		t.Run(getFixtureName(path), func(t *testing.T) {
			cluster, videos := openFixture(t, path)
			checkStoredCluster(t, cluster, videos)
			finalizeUpgrade(t, cluster)
			if getFixtureName(path) == "format-3" {
				checkHeadBackfill(t, cluster, videos)
			}
			cluster.Demote(cluster.Upload([]byte("a new video")))
			cluster.Run("cluster", "pause-demotion", "--yes")
		})
	}
}

func getFixtureName(path string) string { return strings.TrimSuffix(filepath.Base(path), ".tar.gz") }

// getFixtureWidth returns the stripe width of the fixture with this name.
func getFixtureWidth(name string) int {
	if name == "format-1" || name == "format-2" {
		return 3
	}
	return startShardWidth
}

func openFixture(t *testing.T, path string) (cluster *testcluster.Cluster, videos []storedVideo) {
	cluster = testcluster.New(t, testcluster.Options{
		Host: fixtureHost, BasePort: fixtureBasePort, StripeWidth: getFixtureWidth(getFixtureName(path)),
	})
	testcluster.Require(t, extractArchive(path, cluster.Directory))
	deployment := filepath.Join(cluster.Directory, "deployment")
	testcluster.Require(t, os.Rename(filepath.Join(deployment, "authority"), filepath.Join(deployment, "predecessor")))
	_, err := secrets.CreateSuccessorAuthority(filepath.Join(deployment, "authority"), filepath.Join(deployment, "predecessor"))
	testcluster.Require(t, err)
	cluster.Run("secrets", "renew")
	cluster.Start(cluster.GetProcesses()...)
	cluster.WaitUntilHealthy()
	encoded, err := os.ReadFile(filepath.Join(cluster.Directory, "videos.json"))
	testcluster.Require(t, err)
	testcluster.Require(t, json.Unmarshal(encoded, &videos))
	return cluster, videos
}

// finalizeUpgrade returns the command's output. The command fails until the chosen node has reconnected to every member.
func finalizeUpgrade(t *testing.T, cluster *testcluster.Cluster) (output string) {
	testcluster.WaitUntil(t, "the upgrade is finalized", func() (err error) {
		output, err = cluster.TryRun("cluster", "upgrade", "--yes")
		return err
	})
	return output
}

func checkStoredCluster(t *testing.T, cluster *testcluster.Cluster, videos []storedVideo) {
	for index, stored := range videos {
		checkStoredVideo(t, cluster, stored)
		videos[index].wasRead = true
	}
	// A record that no longer decodes would be rebuilt from the others, and so go unnoticed.
	for _, node := range cluster.Nodes {
		expectNoRepair(t, cluster, node)
	}
}

func checkStoredVideo(t *testing.T, cluster *testcluster.Cluster, stored storedVideo) {
	if isListed := strings.Contains(cluster.Run("list"), stored.ID); isListed == (stored.Tier == tierDeleted) {
		t.Errorf("video=%+v isListed=%v", stored, isListed)
	}
	if stored.Tier == tierDeleted {
		for _, node := range cluster.Nodes {
			cluster.Send(testcluster.Request{Method: http.MethodGet, URL: node.URL + "/v1/videos/" + stored.ID}, http.StatusGone)
		}
		return
	}
	placement, err := cluster.FetchPlacement(stored.getVideo())
	isPromotedByViews := stored.wasRead && stored.Tier == "cold" && placement.Tier == "promoted"
	if err != nil || placement.Tier != stored.Tier && !isPromotedByViews {
		t.Errorf("video=%+v placement=%+v err=%v", stored, placement, err)
	}
	for _, node := range cluster.Nodes {
		testcluster.Require(t, cluster.CheckVideo(node.URL, stored.getVideo()))
	}
	// A read needs only a part of the records, and this reads them whole.
	testcluster.WaitUntil(t, "the holders verify the video", func() error {
		_, err := cluster.TrySend(testcluster.Request{
			Method: http.MethodGet, URL: cluster.Nodes[0].URL + "/v1/videos/" + stored.ID + "/verification", Token: cluster.GetToken("admin"),
		}, http.StatusNoContent)
		return err
	})
}

func expectNoRepair(t *testing.T, cluster *testcluster.Cluster, node *testcluster.Process) {
	metrics := cluster.Send(testcluster.Request{Method: http.MethodGet, URL: node.AdminURL + "/metrics"}, http.StatusOK)
	for line := range strings.Lines(string(metrics.Content)) {
		isDamageCounter := strings.HasPrefix(line, "coralreel_repaired_records_total") || strings.HasPrefix(line, "coralreel_storage_corrupt_records_total")
		if isDamageCounter && !strings.HasSuffix(line, " 0\n") {
			t.Errorf("node=%s: %s", node.Name, line)
		}
	}
}
