package repair

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

func TestFindMisplacedRecords(t *testing.T) {
	const candidateSlot, otherSlot = 2, 3
	type counts struct {
		fragmentCount, markerCount, tombstoneCount int
		hasReplica                                 bool
	}
	testCases := map[string]struct {
		ownSlot  int
		entry    blobstore.Entry
		expected counts
	}{
		"candidate":                 {candidateSlot, blobstore.Entry{HasReplica: true, IsCommitted: true, Fragments: 1 << candidateSlot}, counts{}},
		"other slot's fragment":     {candidateSlot, blobstore.Entry{Fragments: 1<<candidateSlot | 1}, counts{fragmentCount: 1}},
		"marker on non-candidate":   {otherSlot, blobstore.Entry{IsCommitted: true, Fragments: 1 << otherSlot}, counts{markerCount: 1}},
		"marker stays with replica": {otherSlot, blobstore.Entry{HasReplica: true, IsCommitted: true}, counts{hasReplica: true}},
		"tombstone on holder":       {otherSlot, blobstore.Entry{IsDeleted: true}, counts{}},
		"tombstone without slot":    {noSlot, blobstore.Entry{IsDeleted: true}, counts{tombstoneCount: 1}},
		"records without slot":      {noSlot, blobstore.Entry{IsCommitted: true, Fragments: 3}, counts{fragmentCount: 2, markerCount: 1}},
	}
	for name, testCase := range testCases {
		misplaced := findMisplacedRecords(createMap(t), 0, testCase.ownSlot, []blobstore.Entry{testCase.entry})
		if actual := (counts{len(misplaced.fragments), len(misplaced.markerIDs), len(misplaced.tombstoneIDs), misplaced.hasReplica}); actual != testCase.expected {
			t.Errorf("%s: actual=%+v expected=%+v", name, actual, testCase.expected)
		}
	}
}

func TestCanDropReplica(t *testing.T) {
	testCases := map[string]struct {
		stored, required clustermap.SlotSet
		expected         bool
	}{
		"all primaries":               {newSlotSet(0, 1, 4, 5, 8, 9), newSlotSet(0, 1), true},
		"remote primary missing":      {newSlotSet(0, 1, 4, 5, 8), newSlotSet(0, 1), true},
		"local primary missing":       {newSlotSet(0, 4, 5, 8, 9), newSlotSet(0, 1), false},
		"local primary unresponsive":  {newSlotSet(0, 4, 5, 8, 9), newSlotSet(0), true},
		"not durable":                 {newSlotSet(0, 1, 4, 5), newSlotSet(0, 1), false},
		"new third candidate":         {newSlotSet(0, 1, 2, 4, 5, 8), newSlotSet(2), true},
		"new third candidate missing": {newSlotSet(0, 1, 4, 5, 8), newSlotSet(2), false},
		"all primaries, no third":     {newSlotSet(0, 1, 4, 5, 8, 9), newSlotSet(2), true},
		"durable only with the third": {newSlotSet(0, 2, 4, 5, 8), newSlotSet(2), true},
		"not durable with the third":  {newSlotSet(0, 1, 2, 4, 5), newSlotSet(2), false},
		"third candidate that stays":  {newSlotSet(0, 1, 4, 5, 6, 8), newSlotSet(0, 1, 4, 5, 8, 9), false},
	}
	for name, testCase := range testCases {
		if actual := canDropReplica(createMap(t), 0, testCase.stored, testCase.required); actual != testCase.expected {
			t.Errorf("%s: canDrop=%t", name, actual)
		}
	}
}

func TestCanDropFragment(t *testing.T) {
	testCases := map[string]struct {
		target                                   peer.RecordLocations
		isAcknowledged, hasOwnFragment, expected bool
	}{
		"acknowledged":                      {isAcknowledged: true, expected: true},
		"already on target":                 {target: peer.RecordLocations{Fragments: 1}, expected: true},
		"not on target":                     {hasOwnFragment: true},
		"target has a misplaced fragment":   {target: peer.RecordLocations{MisplacedFragments: 1}, isAcknowledged: true},
		"both machines have two fragments":  {target: peer.RecordLocations{MisplacedFragments: 1}, isAcknowledged: true, hasOwnFragment: true, expected: true},
		"target has only the misplaced one": {target: peer.RecordLocations{MisplacedFragments: 1}, hasOwnFragment: true},
	}
	for name, testCase := range testCases {
		if actual := canDropFragment(testCase.target, testCase.isAcknowledged, testCase.hasOwnFragment); actual != testCase.expected {
			t.Errorf("%s: canDrop=%t", name, actual)
		}
	}
}
