package simulation

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestSlowUploadsLeaveRoomForTheS3Journal(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		running := cluster.getProcess(cluster.getSpareNode(0))
		body, sender := io.Pipe()
		var uploads sync.WaitGroup
		defer uploads.Wait()
		defer sender.Close()
		for range 512 {
			uploads.Go(func() { _, _ = running.dataPath.Upload(running.ctx, body, videoid.MediaTypeS3Extent) })
		}
		synctest.Wait()
		_, err := running.dataPath.Upload(running.ctx, bytes.NewReader([]byte("extent")), videoid.MediaTypeS3Extent)
		if !errors.Is(err, wire.ErrOverloaded) {
			cluster.t.Errorf("one more extent got err=%v", err)
		}
		_, err = running.dataPath.Upload(running.ctx, bytes.NewReader([]byte("journal")), videoid.MediaTypeS3Journal)
		cluster.requireSuccess(err)
	})
}

func TestFullLinkRefusesNoManifestOfAStartedView(t *testing.T) {
	t.Parallel()
	const chunkCount = 18
	simulateWideStripe(t, func(cluster *cluster) {
		var colds []*video
		for range 9 {
			colds = append(colds, cluster.createColdVideoOfSize(chunkCount*videoid.ChunkBytes))
		}
		defer cluster.isolateRegion(2)() // One link carries everything.
		time.Sleep(time.Minute)
		cluster.limitLinks(128 << 10)
		gateway := cluster.getSpareNode(0)
		running := cluster.getProcess(gateway)
		var views sync.WaitGroup
		defer views.Wait()
		defer cluster.limitLinks(0)
		for _, cold := range colds[1:] {
			views.Go(func() {
				stream := running.dataPath.OpenStream(cold.id, chunkCount-1, true)
				defer stream.Close()
				for index := range chunkCount {
					chunk, _ := stream.ReadChunk(running.ctx, index)
					chunk.Release()
				}
			})
		}
		time.Sleep(10 * time.Second)
		manifest, err := running.dataPath.GetManifestForStartedView(running.ctx, colds[0].id)
		cluster.requireSuccess(errors.Join(err, colds[0].id.VerifyManifest(manifest)))
	})
}
