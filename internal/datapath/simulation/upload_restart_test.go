package simulation

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// unreplayableVideoBytes exceeds the chunks that a gateway keeps in memory.
const unreplayableVideoBytes = 34<<20 + 1000

// simulateOneUsableGroup passes the nodes outside group 0 to scenario.
func simulateOneUsableGroup(t *testing.T, scenario func(cluster *cluster, unusable []*node)) {
	t.Helper()
	t.Parallel()
	settings := getScenarioSettings()
	settings.machinesPerRegion, settings.groupCount = 12, 4
	runSimulation(t, settings, func(cluster *cluster) {
		scenario(cluster, cluster.selectNodes(func(member *node) bool {
			_, isUsable := cluster.currentMap.FindSlot(0, member.index)
			return !isUsable
		}))
	})
}

func TestSlowUploadOutlastsRollingRestart(t *testing.T) {
	for _, sizeBytes := range []int{streamedVideoBytes + 1000, unreplayableVideoBytes} {
		t.Run(fmt.Sprint(sizeBytes), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				const slowBytes = 100
				expected, content := videotest.GenerateVideo(1, 0, sizeBytes)
				parts := []io.Reader{bytes.NewReader(content[:sizeBytes-slowBytes])}
				for _, value := range content[sizeBytes-slowBytes:] {
					parts = append(parts, delayedReader(time.Second), bytes.NewReader([]byte{value}))
				}
				go func() {
					for _, holder := range cluster.getHolders(0, 1, 2, 3, 4, 5, 6, 7, 8) {
						time.Sleep(8 * time.Second)
						cluster.crashNodes(holder)
						time.Sleep(time.Second)
						cluster.startNodes(holder)
					}
				}()
				gateway := cluster.getProcess(cluster.getSpareNode(0))
				actual, err := gateway.dataPath.Upload(gateway.ctx, io.MultiReader(parts...), 0)
				if cluster.requireSuccess(err); actual.GetRootDigest() != expected.GetRootDigest() {
					cluster.t.Error("the root digest is not that of the body")
				}
				time.Sleep(time.Second)
				cluster.requireStagedCount(0)
			})
		})
	}
}

func TestLargeUploadLeavesGroupThatBecomesFull(t *testing.T) {
	simulateOneUsableGroup(t, func(cluster *cluster, _ []*node) {
		const limitBytes = 33 << 20
		expected, content := videotest.GenerateVideo(1, 0, unreplayableVideoBytes)
		time.AfterFunc(2*time.Second, func() {
			for _, member := range cluster.listNodes() {
				if cluster.getProcess(member).dataPath.Local.CountUploads() > 0 {
					cluster.getDisk(member).LimitStagedBytes(limitBytes)
				}
			}
		})
		gateway := cluster.getProcess(cluster.getHolder(0))
		body := io.MultiReader(bytes.NewReader(content[:limitBytes]), delayedReader(4*time.Second), bytes.NewReader(content[limitBytes:]))
		actual, err := gateway.dataPath.Upload(gateway.ctx, body, 0)
		if cluster.requireSuccess(err); actual.GetRootDigest() != expected.GetRootDigest() {
			cluster.t.Error("the root digest is not that of the body")
		}
		time.Sleep(time.Second)
		cluster.requireStagedCount(0)
	})
}

func TestUploadLeavesGroupWhoseNodesFail(t *testing.T) {
	for _, sizeBytes := range []int{smallVideoBytes, streamedVideoBytes} {
		t.Run(fmt.Sprint(sizeBytes), func(t *testing.T) {
			simulateOneUsableGroup(t, func(cluster *cluster, unusable []*node) {
				cluster.failSteps(func(current step) bool {
					return isRequest(current, wire.WriteReplica, unusable...) || isRequest(current, wire.Restore, unusable...) ||
						isRequest(current, wire.Ping, unusable...)
				})
				for _, gateway := range cluster.getHolders(0, 1, 2, 3, 4, 5, 6, 7, 8) {
					_, err := cluster.uploadVideo(gateway, 1, sizeBytes)
					cluster.requireSuccess(err)
				}
			})
		})
	}
}
