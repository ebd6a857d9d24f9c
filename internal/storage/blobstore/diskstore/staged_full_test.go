package diskstore_test

import (
	"bytes"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func TestStagedChunksOutlastCommitOnFullDisk(t *testing.T) {
	t.Parallel()
	const limitBytes = 8 << 20
	harness := newMemoryHarness(t, func(options *diskstore.Options) {
		options.FastLimitBytes, options.CapacityLimitBytes = limitBytes, limitBytes
	})
	record := storetest.NewLargeReplica(1, 2*videoid.ChunkBytes)
	staged, err := storetest.StageContent(harness, record.Payload[:record.ID.GetSizeBytes()])
	harness.expectSuccess(err)
	storetest.ExpectError(t, staged.Commit(record.ID, make([]byte, limitBytes)), blobstore.ErrFull)
	storetest.ExpectError(t, staged.Commit(record.ID, nil), blobstore.ErrInvalid)
	if chunk, err := staged.ReadChunk(0); err != nil || !bytes.Equal(chunk, record.Payload[:videoid.ChunkBytes]) {
		t.Errorf("chunkBytes=%d err=%v, expected the first chunk", len(chunk), err)
	}
	staged.Abort()
	for _, directory := range harness.listDirectories() {
		if paths := harness.listFiles(directory, ".blob"); len(paths) > 0 {
			t.Errorf("paths=%v remain after Abort", paths)
		}
	}
}
