package deletion

import (
	"encoding/binary"
	"reflect"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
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

func TestLogKeepsRecordsApartFromDeletions(t *testing.T) {
	id, _ := videotest.GenerateVideo(1, 0, 1)
	deletedID, _ := videotest.GenerateVideo(2, 0, 1)
	blocked := visibility.Value{IsBlocked: true}
	first, second := visibility.NewProposal(id, 1, blocked), visibility.NewProposal(id, 3, blocked)
	log := newDeletionLog(freshness.NewTracker())
	log.addIDs([]videoid.ID{deletedID}, []byte{7})
	log.addRecords([]visibility.Record{
		first, first, visibility.NewProposal(id, 2, visibility.Value{}), second, visibility.NewProposal(id, 4, blocked),
	}, []byte{0, 0, 0, 4, maxHopCount})
	actual, end := log.buildAnnouncement(log.start, maxBatchSize)
	expected := wire.Announcement{
		IDs: []videoid.ID{deletedID}, HopCounts: []byte{8}, Hidden: []visibility.Record{first, second}, HiddenHopCounts: []byte{1, 5},
	}
	if !reflect.DeepEqual(actual, expected) || end-log.start != uint64(countEntries(&expected)) || log.containsID(id) {
		t.Errorf("actual=%+v expected=%+v entryCount=%d isDeleted=%t", actual, expected, end-log.start, log.containsID(id))
	}
}

func TestTableKeepsARecordWhileTheLogHasIt(t *testing.T) {
	tracker := freshness.NewTracker()
	log := newDeletionLog(tracker)
	id, _ := videotest.GenerateVideo(1, 0, 1)
	record := visibility.NewProposal(id, 1, visibility.Value{IsBlocked: true})
	log.addRecords([]visibility.Record{record}, nil)
	tracker.UpdateState(func(state *freshness.State) { state.MergeRecord(record) })
	now := time.Now()
	var otherID videoid.ID
	for _, otherCount := range []int{logCapacity - 1, 1} {
		for range otherCount {
			binary.BigEndian.PutUint64(otherID[:], log.getEnd())
			log.addIDs([]videoid.ID{otherID}, nil)
		}
		for range 2 { // Two rotations remove each record that is not pinned.
			now = now.Add(time.Hour)
			tracker.UpdateState(func(state *freshness.State) { state.Advance(now, 0) })
		}
		if isLogged := otherCount > 1; log.containsRecord(record) != isLogged || tracker.IsHidden(id) != isLogged {
			t.Errorf("isLogged=%t isHidden=%t, expected %t", log.containsRecord(record), tracker.IsHidden(id), isLogged)
		}
	}
}
