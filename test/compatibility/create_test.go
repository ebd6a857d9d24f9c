package compatibility

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

var (
	fixtureName       = flag.String("fixture", "", "`name` of the fixture that TestCreateFixture adds to testdata")
	fixtureExecutable = flag.String("executable", "", "absolute `path` of the executable that writes the fixture, instead of this tree's")
)

func TestCreateFixture(t *testing.T) {
	if *fixtureName == "" {
		t.Skip("it runs only with -fixture NAME")
	}
	cluster := testcluster.Deploy(t, testcluster.Options{
		Host: fixtureHost, BasePort: fixtureBasePort, StripeWidth: getFixtureWidth(*fixtureName), Executable: *fixtureExecutable,
	})
	videos := storeVideos(cluster, 5_000, 600_000, startShardVideoBytes)
	// The restart writes the indexes. The kill leaves the later records in the log alone.
	cluster.Stop(cluster.Nodes...)
	cluster.Start(cluster.Nodes...)
	cluster.WaitUntilHealthy()
	videos = append(videos, storeVideos(cluster, 100)...)
	// Two changes make the stored maps newer than the bootstrap map.
	cluster.Run("cluster", "pause-demotion", "--yes")
	cluster.Run("cluster", "resume-demotion", "--yes")
	cluster.WaitUntilHealthy()
	cluster.Stop(cluster.Controllers...)
	for _, node := range cluster.Nodes {
		node.Kill()
	}

	encoded, err := json.MarshalIndent(videos, "", "  ")
	testcluster.Require(t, err)
	testcluster.Require(t, os.WriteFile(filepath.Join(cluster.Directory, "videos.json"), encoded, 0o600))
	testcluster.Require(t, createArchive(filepath.Join("testdata", *fixtureName+".tar.gz"), cluster.Directory, func(name string) bool {
		if filepath.Dir(name) == "." {
			return slices.Contains([]string{"videos.json", "deployment", "data"}, name)
		}
		return filepath.Base(name) != "credentials" && (filepath.Dir(name) != "deployment/authority" || filepath.Base(name) == "cluster.key")
	}))
}

// storeVideos stores one video of about each size in each tier.
func storeVideos(cluster *testcluster.Cluster, sizesBytes ...int) (videos []storedVideo) {
	for _, sizeBytes := range sizesBytes {
		for index, tier := range []string{"hot", "cold", "promoted", tierDeleted} {
			video := cluster.Upload(generateContent(sizeBytes + index))
			if tier != "hot" {
				cluster.Demote(video)
			}
			switch tier {
			case "promoted":
				cluster.Run("promote", video.ID, "--region", "east", "--for", "1h")
			case tierDeleted:
				cluster.Run("delete", video.ID)
			}
			videos = append(videos, storedVideo{ID: video.ID, SizeBytes: len(video.Content), Tier: tier})
		}
	}
	return videos
}
