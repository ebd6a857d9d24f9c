package deletion

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Each batch returns to the log after so many others that the log has forgotten it.
func TestFloodBeyondLogCapacityEnds(t *testing.T) {
	const batchCount = logCapacity/maxBatchSize + 2
	var inFlight []wire.Announcement
	for batchIndex := range batchCount {
		ids := make([]videoid.ID, maxBatchSize)
		for index := range ids {
			ids[index], _ = videotest.GenerateVideo(uint64(batchIndex*maxBatchSize+index), 0, 1)
		}
		inFlight = append(inFlight, wire.Announcement{IDs: ids})
	}
	log := newDeletionLog(nil)
	for deliveryCount := 0; len(inFlight) > 0; deliveryCount, inFlight = deliveryCount+1, inFlight[1:] {
		if deliveryCount > batchCount*(maxHopCount+1) {
			t.Fatalf("the flood continues after deliveryCount=%d", deliveryCount)
		}
		if cursor := log.getEnd(); len(log.addIDs(inFlight[0].IDs, inFlight[0].HopCounts)) > 0 {
			announcement, _ := log.buildAnnouncement(cursor, maxBatchSize)
			inFlight = append(inFlight, announcement)
		}
	}
}
