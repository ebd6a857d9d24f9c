package simulation

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/core/readtrace"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/tools/checker/visibilityhistory"
)

// deletionDelay is how long a connected node may serve a deleted video.
const deletionDelay = 5 * time.Second

// errGatewayStopped stands for a connection that was refused, or that broke before the response.
var errGatewayStopped = errors.New("the gateway is not running")

// runOperation runs a client's request on a gateway, and discards the outcome if the gateway crashes.
func (cluster *cluster) runOperation(name string, gateway *node, operation func(*process) error) error {
	running := cluster.getProcess(gateway)
	if running == nil {
		return errGatewayStopped
	}
	err := operation(running)
	if !cluster.waitUntilRunning(running) {
		err = errGatewayStopped
	}
	outcome := " succeeded"
	if err != nil && !isRefusal(err) {
		outcome = " failed"
	}
	cluster.withLock(func() { cluster.counts[name+outcome]++ })
	return err
}

func (cluster *cluster) uploadVideo(gateway *node, contentSeed uint64, sizeBytes int) (uploaded *video, err error) {
	_, content := videotest.GenerateVideo(contentSeed, 0, sizeBytes)
	var id videoid.ID
	if err := cluster.runOperation("upload", gateway, func(running *process) (err error) {
		id, err = running.dataPath.Upload(running.ctx, bytes.NewReader(content), 0)
		return err
	}); err != nil {
		return nil, err
	}
	return cluster.acknowledgeUpload(gateway, id, content), nil
}

// acknowledgeUpload subjects a video to the checks of an acknowledged one.
func (cluster *cluster) acknowledgeUpload(gateway *node, id videoid.ID, content []byte) (uploaded *video) {
	cluster.withLock(func() {
		uploaded = cluster.getVideoLocked(id)
		uploaded.content, cluster.acknowledged = content, append(cluster.acknowledged, uploaded)
		cluster.traceLocked(uploaded, "%s acknowledges the upload", gateway.name)
		cluster.checkVideoLocked(uploaded)
	})
	return uploaded
}

type chunkOutcome struct {
	chunk cache.Chunk
	err   error
}

type chunkChannel chan chunkOutcome

func (outcomes chunkChannel) HandleChunk(_ *eventloop.Loop, chunk cache.Chunk, _ *readtrace.Trace, err error) {
	outcomes <- chunkOutcome{chunk, err}
}

// readUncachedChunk reads a video of one chunk on a loop, and any other through stream.
func (process *process) readUncachedChunk(stream cache.Stream, id videoid.ID, index int) (cache.Chunk, error) {
	if id.GetChunkCount() > 1 {
		return stream.ReadChunk(process.ctx, index)
	}
	outcomes := make(chunkChannel, 1)
	process.dataPath.Network.GetLoops().SelectLoop().Post(eventloop.TaskFunc(func(loop *eventloop.Loop) {
		process.dataPath.StartRead(loop, id, outcomes)
	}))
	select {
	case outcome := <-outcomes:
		return outcome.chunk, outcome.err
	case <-process.ctx.Done():
		return cache.Chunk{}, process.ctx.Err()
	}
}

// readVideo reads as the gateway's HTTP handler does, and checks every chunk and the outcome.
func (cluster *cluster) readVideo(gateway *node, subject *video) error {
	isDeletionDue, hasServedBytes, startedAt := false, false, time.Now()
	cluster.withLock(func() {
		isDeletionDue = !subject.deletedAt.IsZero() && !cluster.connectedSince.IsZero() &&
			min(time.Since(subject.deletedAt), time.Since(cluster.connectedSince)) > deletionDelay
	})
	err := cluster.runOperation("read", gateway, func(running *process) error {
		stream := running.dataPath.OpenStream(subject.id, subject.id.GetChunkCount()-1, false)
		defer stream.Close()
		for index, expected := range slices.Collect(slices.Chunk(subject.content, videoid.ChunkBytes)) {
			chunk, isCached := running.dataPath.GetCachedChunk(subject.id, index)
			if !isCached {
				var err error
				if chunk, err = running.readUncachedChunk(stream, subject.id, index); err != nil {
					return err
				}
			}
			if hasServedBytes = true; !bytes.Equal(chunk.Data, expected) {
				cluster.fail(subject, "gateway=%s served wrong bytes in chunkIndex=%d", gateway.name, index)
			}
			chunk.Release()
		}
		running.dataPath.RecordRead(subject.id, 0, subject.id.GetSizeBytes())
		return nil
	})
	cluster.withLock(func() {
		if isDeletionDue {
			cluster.counts["read after deletion"]++
		}
		if isDeletionDue && hasServedBytes {
			cluster.failLocked(subject, "gateway=%s served a deleted video", gateway.name)
		}
		if errors.Is(err, videoid.ErrDeleted) {
			cluster.observeErasureLocked(subject, "gateway="+gateway.name+" reported a live video as deleted")
		}
		cluster.checkReadVisibilityLocked(gateway, subject, cluster.getReadWindowLocked(startedAt), hasServedBytes, err)
	})
	return err
}

func (cluster *cluster) deleteVideo(gateway *node, subject *video) error {
	err := cluster.runOperation("delete", gateway, func(running *process) error {
		deleteID := running.dataPath.Delete
		cluster.withLock(func() {
			subject.isDeleteRequested = true
			cluster.traceLocked(subject, "%s starts a delete", gateway.name)
			if len(subject.changes) > 0 {
				deleteID = running.dataPath.Purge
			} else {
				subject.hasPlainDelete = true
			}
		})
		return deleteID(running.ctx, subject.id)
	})
	cluster.withLock(func() {
		if err == nil && subject.deletedAt.IsZero() {
			subject.deletedAt = time.Now()
			cluster.traceLocked(subject, "%s acknowledges the delete", gateway.name)
			cluster.checkVideoLocked(subject)
		}
	})
	return err
}

func (cluster *cluster) demoteVideo(gateway *node, subject *video) error {
	return cluster.runOperation("demotion", gateway, func(running *process) error {
		return running.dataPath.Demoter.Demote(running.ctx, subject.id)
	})
}

func (cluster *cluster) pinVideo(gateway *node, subject *video, duration time.Duration, regions ...int) error {
	return cluster.runOperation("pin", gateway, func(running *process) error {
		return running.dataPath.Promoter.Pin(running.ctx, []videoid.ID{subject.id}, regions, duration)[0]
	})
}

// listVideos pages through the library. A complete list has every video that was acknowledged before
// it started, and none that was deleted by then. That is certain unless records have been destroyed
// and nodes are out of reach too, which together can exceed a region plus two machines.
func (cluster *cluster) listVideos(gateway *node, pageSize int) (ids []videoid.ID, err error) {
	var expectedVideos []*video
	startedAt := time.Now()
	cluster.withLock(func() { expectedVideos = slices.Clone(cluster.acknowledged) })
	if err := cluster.runOperation("list", gateway, func(running *process) error {
		for after := new(videoid.ID); after != nil; {
			page, err := status.ListVideos(running.ctx, running.dataPath.Network.GetView(), status.PageQuery{After: *after, Limit: pageSize})
			if err != nil {
				return err
			}
			ids, after = append(ids, page.IDs...), page.Next
		}
		return nil
	}); err != nil {
		return nil, err
	}
	cluster.withLock(func() {
		window := visibilityhistory.Window{SettledAt: startedAt.Sub(cluster.startedAt), End: cluster.getElapsed()}
		for _, subject := range expectedVideos {
			switch isListed := slices.Contains(ids, subject.id); {
			case len(subject.lostRecords) > 0:
			case !isListed && !subject.isDeleteRequested && !subject.changes.MayShow(visibilityhistory.Delete, window):
				cluster.failLocked(subject, "the list that gateway=%s started at %v lacks an acknowledged video", gateway.name, startedAt.Sub(cluster.startedAt))
			case isListed && !subject.deletedAt.IsZero() && subject.deletedAt.Before(startedAt),
				isListed && !subject.changes.MayShow(visibilityhistory.Restore, window):
				cluster.failLocked(subject, "the list that gateway=%s started at %v has a deleted video", gateway.name, startedAt.Sub(cluster.startedAt))
			}
		}
	})
	return ids, nil
}
