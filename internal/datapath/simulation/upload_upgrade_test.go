package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/upload"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Until its restart, a holder stands for a node of release 0.3.0, which returns no staged chunk.
func TestSlowUploadOutlastsRollingUpgrade(t *testing.T) {
	for _, sizeBytes := range []int{streamedVideoBytes, unreplayableVideoBytes} {
		t.Run(fmt.Sprint(sizeBytes), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				var upgradedNodes sync.Map
				cluster.failSteps(func(current step) bool {
					_, isUpgraded := upgradedNodes.Load(current.process.node)
					return isRequest(current, wire.ReadStagedChunk) && !isUpgraded
				})
				parts := []io.Reader{bytes.NewReader(make([]byte, sizeBytes))}
				for range 100 {
					parts = append(parts, delayedReader(time.Second), bytes.NewReader([]byte{1}))
				}
				go func() {
					for _, holder := range cluster.getHolders(0, 1, 2, 3, 4, 5, 6, 7, 8) {
						time.Sleep(8 * time.Second)
						cluster.crashNodes(holder)
						upgradedNodes.Store(holder, true)
						time.Sleep(time.Second)
						cluster.startNodes(holder)
					}
				}()
				gateway := cluster.getProcess(cluster.getSpareNode(0))
				_, err := gateway.dataPath.Upload(gateway.ctx, io.MultiReader(parts...), 0)
				time.Sleep(time.Minute) // The restarts end.
				if sizeBytes == unreplayableVideoBytes && (err == nil || errors.Is(err, upload.ErrNotDurable)) {
					knownbug.ExpectFailure(cluster.t, err)
				} else {
					cluster.requireSuccess(err)
				}
			})
		})
	}
}
