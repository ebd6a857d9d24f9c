package status

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestPageFollowsTheNewestRecordOfAnyCandidate(t *testing.T) {
	newRecord := func(index byte, ballot visibility.Ballot, isBlocked bool, deletedAtUnixMillis int64) visibility.Record {
		return visibility.NewProposal(videoid.ID{index}, ballot,
			visibility.Value{IsBlocked: isBlocked, DeletedAtUnixMillis: deletedAtUnixMillis, RetainedUntilUnixMillis: 2 * deletedAtUnixMillis})
	}
	// Video 1 is restored, 2 is blocked, 3 is blocked and retained, 4 is retained, 5 is purged, and 6 has no record.
	stale := &wire.ListVideosResponse{Records: []visibility.Record{newRecord(1, 1, false, 100), newRecord(5, 1, true, 100)}}
	for index := range byte(6) {
		stale.Videos = append(stale.Videos, wire.ListedVideo{ID: videoid.ID{index + 1}})
	}
	current := &wire.ListVideosResponse{
		Videos:  []wire.ListedVideo{{ID: videoid.ID{5}, IsDeleted: true}},
		Records: []visibility.Record{newRecord(1, 2, false, 0), newRecord(2, 1, true, 0), newRecord(3, 2, true, 100), newRecord(4, 1, false, 200)},
	}
	for _, testCase := range []struct {
		query        PageQuery
		expected     []byte
		expectedNext byte
	}{
		{PageQuery{Limit: 9}, []byte{1, 2, 6}, 0},
		{PageQuery{Limit: 4}, []byte{1, 2}, 4}, // The records after the fourth are unknown.
		{PageQuery{Limit: 9, ListsDeleted: true}, []byte{5}, 0},
		{PageQuery{Limit: 9, ListsBlocked: true}, []byte{2, 3}, 0},
		{PageQuery{Limit: 9, ListsRetained: true}, []byte{3, 4}, 0},
		{PageQuery{Limit: 9, ListsRetained: true, DeletedSince: time.UnixMilli(200)}, []byte{4}, 0},
		{PageQuery{Limit: 9, ListsRetained: true, DeletedSince: time.UnixMilli(201)}, nil, 0},
	} {
		for _, responses := range [][]*wire.ListVideosResponse{{stale, current}, {current, stale}} {
			page := buildPage(responses, testCase.query)
			var actual []byte
			for index, id := range page.IDs {
				if actual = append(actual, id[0]); testCase.query.ListsHidden() && page.Records[index].ID != id {
					t.Errorf("query=%+v: index=%d has the record of another video", testCase.query, index)
				}
			}
			var next byte
			if page.Next != nil {
				next = page.Next[0]
			}
			if !slices.Equal(actual, testCase.expected) || next != testCase.expectedNext {
				t.Errorf("query=%+v actual=%v next=%d expected=%v", testCase.query, actual, next, testCase.expected)
			}
		}
	}
}
