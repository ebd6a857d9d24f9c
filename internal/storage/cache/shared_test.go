package cache

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestEvictedSegmentsOfSocketsAreBounded(t *testing.T) {
	chunks, err := New(minSegmentCount * extentBytes)
	testsupport.RequireSuccess(t, err)
	defer chunks.Close()
	id, content := videotest.GenerateVideo(1, 0, videoid.SmallBytes)
	reserveAndEvict := func() (PageReservation, bool) {
		defer chunks.Remove(id)
		chunks.Add(id, 0, content, 1)
		chunk, _ := chunks.Get(id, 0)
		defer chunk.Release()
		return chunk.TryReservePages()
	}
	const expectedCount = maxSharedBytes / extentBytes
	var reservations []PageReservation
	for range expectedCount + 2 {
		if reservation, isReserved := reserveAndEvict(); isReserved {
			reservations = append(reservations, reservation)
		}
	}
	if len(reservations) != expectedCount {
		t.Fatalf("reservationCount=%d expectedCount=%d", len(reservations), expectedCount)
	}
	reservations[0].Release()
	if _, isReserved := reserveAndEvict(); !isReserved {
		t.Error("a release made no room")
	}
}
