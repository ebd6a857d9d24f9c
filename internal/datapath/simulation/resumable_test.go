package simulation

import (
	"bufio"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/api/resumable"
	"github.com/coralreel/coralreel/internal/api/resumable/resumabletest"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (cluster *cluster) startResumableUploads(keeper *node, disk *resumabletest.Disk) *resumable.Service {
	return resumable.Start(resumable.Options{
		Cluster: cluster.getProcess(keeper).dataPath, Disks: disk, Lifetime: time.Hour, MaxBytes: 1 << 20, MaxCount: 1,
		ChooseMediaType: func(string, *bufio.Reader) (videoid.MediaType, error) { return videoid.MediaTypeUnknown, nil },
	})
}

// A completion meets a fault at each of its messages and writes. Without its client, it must leave exactly one durable video.
func TestResumableCompletionWithFaultAtEveryStep(t *testing.T) {
	for name, crashesKeeper := range map[string]bool{"the keeper loses power": true, "all other nodes lose power": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stepCount := 0
			for !t.Failed() && completeWithFaultAtStep(t, stepCount+1, crashesKeeper) {
				stepCount++
			}
			if t.Logf("stepCount=%d", stepCount); stepCount < 8 {
				t.Errorf("the completion has only stepCount=%d", stepCount)
			}
		})
	}
}

func completeWithFaultAtStep(t *testing.T, stepNumber int, crashesKeeper bool) (isInjected bool) {
	settings := getScenarioSettings()
	settings.machinesPerRegion = 4
	runSimulation(t, settings, func(cluster *cluster) {
		keeper, disk, key := cluster.getHolder(2), resumabletest.NewDisk(), resumable.NewKey()
		_, content := videotest.GenerateVideo(1, 0, smallVideoBytes)
		service := cluster.startResumableUploads(keeper, disk)
		var stepCount atomic.Int64
		var crashImage atomic.Pointer[vfs.MemFS]
		cluster.setInterceptor(func(current step) error {
			if !isProtocolStep(current) || stepCount.Add(1) != int64(stepNumber) {
				return nil
			}
			if crashesKeeper {
				crashImage.Store(disk.Memory.CrashClone(vfs.CrashCloneCfg{}))
				cluster.powerOffNodes(keeper)
			} else {
				cluster.powerOffNodes(slices.DeleteFunc(slices.Clone(cluster.listNodes()), func(other *node) bool { return other == keeper })...)
			}
			return nil
		})
		service.ServeStep(&wire.ResumableRequest{Step: wire.ResumableCreate, Key: key, SizeBytes: int64(len(content))})
		writer := service.ServeStep(&wire.ResumableRequest{Step: wire.ResumableBegin, Key: key}).Writer
		service.ServeStep(&wire.ResumableRequest{Step: wire.ResumableAppend, Key: key, Writer: writer, Pieces: [][]byte{content}})
		time.Sleep(10 * time.Second) // The completion has been refused by now.
		cluster.setInterceptor(nil)
		isInjected = stepCount.Load() >= int64(stepNumber)
		cluster.restoreNodes()
		if image := crashImage.Load(); image != nil {
			service.Close()
			service = cluster.startResumableUploads(keeper, &resumabletest.Disk{Memory: image})
		}
		defer service.Close()
		time.Sleep(30 * time.Second)
		id, err := videoid.Parse(service.ServeStep(&wire.ResumableRequest{Step: wire.ResumableInspect, Key: key}).VideoID)
		cluster.requireSuccess(err)
		cluster.acknowledgeUpload(keeper, id, content)
		cluster.finishScenario()
		ids, err := cluster.listVideos(keeper, 10)
		if cluster.requireSuccess(err); !slices.Equal(ids, []videoid.ID{id}) {
			t.Errorf("stepNumber=%d: listedCount=%d, expected only the upload", stepNumber, len(ids))
		}
	})
	return isInjected
}
