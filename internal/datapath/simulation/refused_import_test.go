package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// See journal/bugs/export/refused-import-stays-at-risk.md.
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

func TestImportSealsOnlyIfEnoughHoldersHaveSpace(t *testing.T) {
	for _, testCase := range []struct {
		fullSlots                     []int
		sizeBytes, expectedVideoCount int
	}{
		{[]int{1, 2, 4, 5, 6, 7, 8}, smallVideoBytes, 0},
		{[]int{2, 4, 5, 7, 8}, smallVideoBytes, 0},
		{[]int{2, 4, 5, 7, 8}, 3 * videoid.ChunkBytes, 0},
		{[]int{4, 7}, smallVideoBytes, 1},
	} {
		runSimulation(t, getScenarioSettings(), func(cluster *cluster) {
			sizeBytes, gateway := testCase.sizeBytes, cluster.getSpareNode(0)
			fullHolders := cluster.getHolders(testCase.fullSlots...)
			cluster.setInterceptor(func(current step) error {
				if isReplicaWrite(current) && slices.Contains(fullHolders, current.process.node) {
					return blobstore.ErrFull
				}
				return nil
			})
			for _, holder := range fullHolders {
				cluster.getDisk(holder).LimitStagedBytes(int64(sizeBytes - 1))
				defer cluster.getDisk(holder).LimitStagedBytes(0)
			}
			id, content := videotest.GenerateVideo(1, 0, sizeBytes)
			importErr := cluster.importVideo(gateway, &video{id: id, content: content})
			time.Sleep(time.Second)
			ids, err := cluster.listVideos(gateway, 10)
			cluster.requireSuccess(err)
			if len(ids) != testCase.expectedVideoCount || (importErr == nil) != (len(ids) == 1) {
				t.Errorf("testCase=%+v videoCount=%d importErr=%v", testCase, len(ids), importErr)
			}
		})
	}
}
