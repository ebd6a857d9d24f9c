package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// See journal/refused-import-stays-at-risk.md.
func TestRefusedImportLeavesNoVideoAtRisk(t *testing.T) {
	var violation error
	simulateScenario(t, func(cluster *cluster) {
		gateway, holdersWithSpace := cluster.getSpareNode(0), cluster.getHolders(0, 3)
		cluster.setInterceptor(func(current step) error {
			if isReplicaWrite(current) && !slices.Contains(holdersWithSpace, current.process.node) {
				return blobstore.ErrFull
			}
			return nil
		})
		id, content := videotest.GenerateVideo(1, 0, smallVideoBytes)
		running := cluster.getProcess(gateway)
		if running.dataPath.Import(running.ctx, id, bytes.NewReader(content)) == nil {
			t.Error("the import succeeded with two replicas")
		}
		time.Sleep(time.Minute)
		if atRiskCount := cluster.collectStatus(gateway).AtRiskVideos; atRiskCount > 0 {
			violation = fmt.Errorf("atRiskCount=%d after a refused import", atRiskCount)
		}
		cluster.setInterceptor(nil)
		time.Sleep(5 * time.Minute)
		cluster.requireCounts(gateway, 0, 0)
	})
	knownbug.ExpectFailure(t, violation)
}
