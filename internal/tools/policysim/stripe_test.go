package policysim

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestStripeBytesEqualThoseOfDiskStore(t *testing.T) {
	options := diskstore.Options{
		FastDirectories: []string{t.TempDir()}, CapacityDirectories: []string{t.TempDir()},
		ClusterID: "cluster", NodeName: "node", AllowsAnyFileSystem: true,
	}
	_, err := diskstore.Format(options)
	testsupport.RequireSuccess(t, err)
	store, err := diskstore.Open(options)
	testsupport.RequireSuccess(t, err)
	defer store.Close()
	getLiveBytes := func() int64 { return store.GetUsage().Fast.LiveBytes + store.GetUsage().Capacity.LiveBytes }
	measurePut := func(records ...blobstore.Record) int64 {
		previousBytes := getLiveBytes()
		testsupport.RequireSuccess(t, errors.Join(store.Put(records)...))
		return getLiveBytes() - previousBytes
	}
	for seed, testCase := range []struct{ width, sizeBytes int }{
		{9, 8_000_000}, {9, 8000}, {9, 256 << 10}, {3, 2 << 20}, {6, 1_999_999}, {21, 2_000_000},
	} {
		id, _ := videotest.GenerateVideo(uint64(seed), 0, testCase.sizeBytes)
		codec := erasure.NewCodec(testCase.width)
		var fragments []blobstore.Record
		for index := range RegionCount * testCase.width {
			payloadBytes := codec.GetRecordBytes(id, head.Layout{}.GetSlotChunkCount(id, testCase.width, index))
			key := blobstore.Key{ID: id, Kind: blobstore.KindFragment, Fragment: uint8(index)}
			fragments = append(fragments, blobstore.Record{Key: key, Payload: make([]byte, payloadBytes)})
		}
		marker := blobstore.Record{Key: blobstore.Key{ID: id, Kind: blobstore.KindCommitMarker}}
		expectedRatio := float64(measurePut(fragments...)+9*measurePut(marker)) / float64(testCase.sizeBytes)

		coldTrace := &Trace{
			HalfLife: 2 * time.Hour, Duration: 30 * time.Minute,
			Videos: []Video{{id.GetSizeBytes(), -day}}, Steps: slices.Values([]*Step{{}}),
		}
		actualRatio := simulateTrace(t, coldTrace, Options{StripeWidth: testCase.width}).Policies[0].StorageRatio
		if math.Abs(actualRatio-expectedRatio) > 1e-9 {
			t.Errorf("testCase=%+v actualRatio=%.6f expectedRatio=%.6f", testCase, actualRatio, expectedRatio)
		}
	}
}
