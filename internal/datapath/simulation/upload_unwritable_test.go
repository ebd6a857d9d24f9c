package simulation

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/upload"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
)

// See journal/bugs/uploads/failed-disk-gave-unknown-outcome.md.
func TestUploadThatNeedsUnwritableNodeIsRefusedBeforeID(t *testing.T) {
	for name, injectFault := range map[string]func(*memorystore.Store, int){
		"the disk has failed": (*memorystore.Store).FailVolume, "the disk is stalled": (*memorystore.Store).StallVolume,
	} {
		for _, sizeBytes := range []int{smallVideoBytes, 3 * videoid.ChunkBytes} {
			t.Run(fmt.Sprintf("%s sizeBytes=%d", name, sizeBytes), func(t *testing.T) {
				simulateScenario(t, func(cluster *cluster) {
					cluster.waitUntilReady()
					gateway, faulty := cluster.getSpareNode(0), cluster.getHolder(4)
					cluster.crashNodes(cluster.listRegionNodes(2)...)
					for volumeIndex := range memorystore.VolumeCount {
						injectFault(faulty.disk, volumeIndex)
					}
					time.Sleep(10 * time.Second)
					startedAt, expectedCause := time.Now(), fmt.Sprintf("%s (region=central nodes=%s)", name, faulty.name)
					_, err := cluster.uploadVideo(gateway, 1, sizeBytes)
					if !errors.Is(err, upload.ErrNotDurable) || errors.Is(err, upload.ErrOutcomeUnknown) || !strings.Contains(err.Error(), expectedCause) {
						cluster.t.Errorf("err=%v, expected a refusal that names expectedCause=%q", err, expectedCause)
					}
					if duration := time.Since(startedAt); duration > 5*time.Second {
						cluster.t.Errorf("the refusal took duration=%v, expected at most 5s", duration)
					}
				})
			})
		}
	}
}

func TestUploadNeedsOnlyOneWritableVolumePerNode(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.crashNodes(cluster.listRegionNodes(2)...)
		cluster.getHolder(4).disk.FailVolume(0)
		cluster.getHolder(4).disk.StallVolume(1)
		time.Sleep(10 * time.Second)
		_, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, smallVideoBytes)
		cluster.requireSuccess(err)
	})
}

// In TestRefusalNeedsStoredTombstones the same disks stall only after the ID was sent.
func TestUploadIsRefusedAfterTwoRegionsHaveStalled(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		for _, holder := range cluster.getHolders(0, 1, 2, 3, 4, 5) {
			for volumeIndex := range memorystore.VolumeCount {
				holder.disk.StallVolume(volumeIndex)
			}
		}
		_, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, smallVideoBytes)
		if !errors.Is(err, upload.ErrNotDurable) || errors.Is(err, upload.ErrOutcomeUnknown) {
			cluster.t.Errorf("err=%v, expected a refusal with a known outcome", err)
		}
	})
}
