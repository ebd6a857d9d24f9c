package status

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxGroupsPerPage bounds the calls for one page of a sparse library.
	maxGroupsPerPage = 256
	// Each batch of groups is at most maxBatchGrowth times the previous one.
	maxBatchGrowth = 8
	// smallListCount is a number of videos whose transfer costs less than a round trip between regions.
	smallListCount = 1000
)

// PageQuery selects up to Limit videos of Part that sort after After.
type PageQuery struct {
	After videoid.ID
	Limit int
	Part  videoid.Part
	// At most one of these is set. By default a page has the videos that are not deleted, including the blocked ones.
	// ListsDeleted selects the tombstones, and ListsRetained the deletions since DeletedSince that a restore can undo.
	ListsDeleted, ListsBlocked, ListsRetained bool
	DeletedSince                              time.Time
}

// ListsHidden reports whether the query selects videos by their visibility records.
func (query PageQuery) ListsHidden() bool { return query.ListsBlocked || query.ListsRetained }

func (query PageQuery) selectsVideo(hasTombstone bool, value visibility.Value) bool {
	switch {
	case hasTombstone || query.ListsDeleted:
		return hasTombstone && query.ListsDeleted
	case query.ListsBlocked:
		return value.IsBlocked
	case query.ListsRetained:
		return value.IsDeleted() && value.DeletedAtUnixMillis >= query.DeletedSince.UnixMilli()
	}
	return !value.IsDeleted()
}

// Page is part of the library, in ID order. It may be short, or even empty, before the last page.
type Page struct {
	IDs []videoid.ID
	// Records has the record of each of IDs, if the query ListsHidden.
	Records []visibility.Record
	// Next is the position after which the next page starts, or nil after the last page.
	Next *videoid.ID
}

// ListVideos fails rather than leave out an acknowledged video.
//
// It lists the groups in batches, whose length follows from the largest group so far. So a dense library reads
// one or two groups for a page, and a sparse one takes few round trips.
func ListVideos(ctx context.Context, view peer.View, query PageQuery) (Page, error) {
	var groups []uint32
	nextGroup := query.Part.FindGroupFrom(int(query.After.GetGroup()))
	for nextGroup < len(view.Groups) && len(groups) < maxGroupsPerPage {
		groups = append(groups, uint32(nextGroup))
		nextGroup = query.Part.FindGroupFrom(nextGroup + 1)
	}
	var page Page
	for batchCount, maxVideoCount := 1, 1; len(groups) > 0; {
		groupQuery, remainingCount := query, query.Limit-len(page.IDs)
		groupQuery.Limit = min(remainingCount, smallListCount+2*remainingCount/batchCount)
		groupPages, err := listBatch(ctx, view, groups[:batchCount], groupQuery)
		if err != nil {
			return Page{}, err
		}
		for _, groupPage := range groupPages {
			page.IDs, page.Records = append(page.IDs, groupPage.IDs...), append(page.Records, groupPage.Records...)
			maxVideoCount = max(maxVideoCount, len(groupPage.IDs))
			if len(page.IDs) >= query.Limit {
				return Page{IDs: page.IDs[:query.Limit], Records: page.Records[:min(len(page.Records), query.Limit)], Next: &page.IDs[query.Limit-1]}, nil
			}
			if groupPage.Next != nil {
				return Page{IDs: page.IDs, Records: page.Records, Next: groupPage.Next}, nil
			}
		}
		groups = groups[batchCount:]
		neededCount := max(query.Limit-len(page.IDs), smallListCount)/maxVideoCount + 1
		batchCount = min(neededCount, maxBatchGrowth*batchCount, len(groups))
	}
	if nextGroup >= len(view.Groups) {
		var err error
		if view, err = confirmGroupCount(ctx, view); err != nil {
			return Page{}, fmt.Errorf("confirm the end of the listing: %w", err)
		}
	}
	if nextGroup < len(view.Groups) {
		page.Next = new(slices.MaxFunc([]videoid.ID{query.After, videoid.GetBucketStart(uint32(nextGroup), 0)}, videoid.Compare))
	}
	return page, nil
}

// confirmGroupCount returns a view with more groups than view, or one under which a quorum of each group knows no others.
//
// New groups change no other group, and may be in any cell, so it asks every member. The holders of their videos have a
// map with them, and one of those answers unless more than a region plus two machines are silent.
func confirmGroupCount(ctx context.Context, view peer.View) (peer.View, error) {
	view = view.TrackEpochs()
	hasAnswered := map[clustermap.NodeIndex]bool{}
	pings := peer.BuildRequests(view.ListMembers(), &wire.PingRequest{})
	for reply := range peer.Broadcast(ctx, view, wire.Ping, pings, peer.Options{Timeout: callTimeout}) {
		hasAnswered[reply.Node] = reply.Err == nil
	}
	newest, err := view.FetchNewestView(ctx)
	if err != nil || len(newest.Groups) > len(view.Groups) {
		return newest, err
	}
	if len(newest.Nodes) > len(view.Nodes) {
		return confirmGroupCount(ctx, newest)
	}
	for group := range uint32(len(newest.Groups)) {
		var missing clustermap.SlotSet
		for slot := range newest.GetCandidateSlots(group).All() {
			if !hasAnswered[newest.GetNode(group, slot)] {
				missing = missing.With(slot)
			}
		}
		if !newest.IsWithinFaultBudget(group, missing) {
			return newest, explainMissingSlots(newest, group, missing, func(node clustermap.NodeIndex) bool { return hasAnswered[node] })
		}
	}
	return newest, nil
}

func listBatch(ctx context.Context, view peer.View, groups []uint32, query PageQuery) ([]Page, error) {
	pages := make([]Page, len(groups))
	var calls errgroup.Group
	for index, group := range groups {
		calls.Go(func() (err error) {
			pages[index], err = listGroup(ctx, view, group, query)
			return err
		})
	}
	return pages, calls.Wait()
}

// listGroup lists a group under the newest slot list that one of its holders knows.
func listGroup(ctx context.Context, view peer.View, group uint32, query PageQuery) (Page, error) {
	view = view.TrackEpochs()
	page, err := mergeCandidateLists(ctx, view, group, query)
	if err == nil {
		return page, nil
	}
	newest, mapErr := view.FetchNewestView(ctx)
	if !newest.IsUnchangedSince(group, view.Epoch) && newest.Epoch > view.Epoch {
		return listGroup(ctx, newest, group, query)
	}
	return Page{}, cmp.Or(mapErr, err)
}

// mergeCandidateLists merges the lists of the group's candidates. An acknowledged video has a replica, a commit marker
// or a tombstone on at least one of them, if no more than a region plus two machines are missing. So has its last acknowledged record.
func mergeCandidateLists(ctx context.Context, view peer.View, group uint32, query PageQuery) (Page, error) {
	request := &wire.ListVideosRequest{Group: group, Limit: query.Limit, NeedsRecord: query.ListsHidden()}
	if query.After.GetGroup() == group {
		request.After = query.After
	}
	var responses []*wire.ListVideosResponse
	answers := map[clustermap.NodeIndex]*wire.ListVideosResponse{}
	for _, reply := range queryCandidates(ctx, view, request) {
		if reply.Err == nil {
			answers[reply.Node], responses = reply.Response, append(responses, reply.Response)
		}
	}
	page := buildPage(responses, query)
	if len(page.Records) > 0 {
		page = omitPurgedVideos(ctx, view, page, answers)
	}
	if missing := findMissingSlots(view.Map, group, answers); !view.IsWithinFaultBudget(group, missing) {
		return Page{}, explainMissingSlots(view, group, missing, func(node clustermap.NodeIndex) bool { return answers[node] != nil })
	}
	return page, nil
}

// omitPurgedVideos asks the nodes of answers for the tombstones of a page of hidden videos, and deletes from answers those that fail.
// A candidate drops the record of a purged video, and then lists neither, so one that has missed the purge would decide alone.
func omitPurgedVideos(ctx context.Context, view peer.View, page Page, answers map[clustermap.NodeIndex]*wire.ListVideosResponse) Page {
	isPurged := make([]bool, len(page.IDs))
	requests := peer.BuildRequests(slices.Sorted(maps.Keys(answers)), &wire.IDList{IDs: page.IDs})
	for reply := range peer.Broadcast(ctx, view, wire.ReadTombstones, requests, peer.Options{Class: rpc.ClassBulk, Timeout: callTimeout}) {
		if reply.Err != nil || len(reply.Response.Answers) != len(page.IDs) {
			delete(answers, reply.Node)
			continue
		}
		for index, answer := range reply.Response.Answers {
			if answer.Status == wire.StatusDeleted {
				isPurged[index] = true
			} else if answer.Status != wire.StatusOK {
				delete(answers, reply.Node)
			}
		}
	}
	remaining := Page{Next: page.Next}
	for index, id := range page.IDs {
		if !isPurged[index] {
			remaining.IDs, remaining.Records = append(remaining.IDs, id), append(remaining.Records, page.Records[index])
		}
	}
	return remaining
}

// buildPage takes the responses of one group's candidates.
func buildPage(responses []*wire.ListVideosResponse, query PageQuery) (page Page) {
	// Beyond the end of a full list, that holder's videos or records are still unknown.
	endPageAt := func(id videoid.ID) {
		if page.Next == nil || videoid.Compare(id, *page.Next) < 0 {
			page.Next = &id
		}
	}
	var merged []wire.ListedVideo
	records := map[videoid.ID]visibility.Record{}
	for _, response := range responses {
		merged = mergeLists(merged, response.Videos)
		for _, record := range response.Records {
			records[record.ID] = visibility.MergeRecords(records[record.ID], record)
		}
		if len(response.Videos) == query.Limit {
			endPageAt(response.Videos[query.Limit-1].ID)
		}
		if len(response.Records) == query.Limit {
			endPageAt(response.Records[query.Limit-1].ID)
		}
	}
	for _, video := range merged {
		if record := records[video.ID]; query.selectsVideo(video.IsDeleted, record.Value) &&
			(page.Next == nil || videoid.Compare(video.ID, *page.Next) <= 0) {
			if page.IDs = append(page.IDs, video.ID); query.ListsHidden() {
				page.Records = append(page.Records, record)
			}
		}
	}
	return page
}

// mergeLists returns the union of two lists in ID order. A video is deleted if either list says so.
func mergeLists(left, right []wire.ListedVideo) []wire.ListedVideo {
	if len(left) == 0 || slices.Equal(left, right) {
		return right
	}
	merged := make([]wire.ListedVideo, 0, max(len(left), len(right)))
	for len(left) > 0 && len(right) > 0 {
		switch order := videoid.Compare(left[0].ID, right[0].ID); {
		case order < 0:
			merged = append(merged, left[0])
			left = left[1:]
		case order > 0:
			merged = append(merged, right[0])
			right = right[1:]
		default:
			merged = append(merged, wire.ListedVideo{ID: left[0].ID, IsDeleted: left[0].IsDeleted || right[0].IsDeleted})
			left, right = left[1:], right[1:]
		}
	}
	return append(append(merged, left...), right...)
}

// explainMissingSlots names the silent holders of missing, because the others may be waiting for them. Nobody waits for a removed one.
func explainMissingSlots(view peer.View, group uint32, missing clustermap.SlotSet, hasAnswered func(clustermap.NodeIndex) bool) error {
	err := fmt.Errorf("list group=%d: %d of %d replica candidates are unreachable or catching up",
		group, missing.Count(), clustermap.RegionCount*clustermap.CandidateCount)
	var silentNames []string
	for _, node := range view.GetHolders(group, missing) {
		if !hasAnswered(node) && view.Nodes[node].State != clustermap.StateRemoved {
			silentNames = append(silentNames, view.Nodes[node].Name)
		}
	}
	if silentNames == nil {
		return err
	}
	return fmt.Errorf("%w: no answer from %s", err, formatNames(silentNames))
}

// queryCandidates asks the previous holders before the current ones, so that a record which is handed
// off meanwhile is in one of the two replies.
func queryCandidates(ctx context.Context, view peer.View, request *wire.ListVideosRequest) (replies []peer.Reply[wire.ListVideosResponse]) {
	holders, currentCount := view.GetHolders(request.Group, view.GetCandidateSlots(request.Group)), view.GetCandidateSlots(request.Group).Count()
	for _, nodes := range [][]clustermap.NodeIndex{holders[currentCount:], holders[:currentCount]} {
		replies = slices.AppendSeq(replies, peer.Broadcast(ctx, view, wire.ListVideos, peer.BuildRequests(nodes, request),
			peer.Options{Class: rpc.ClassBulk, Timeout: callTimeout}))
	}
	return replies
}

// findMissingSlots returns the slots of which answers may lack a video. During a move, the slot's two holders together
// have its videos, unless either has lost records, or the previous one was given up as down.
func findMissingSlots(clusterMap *clustermap.Map, group uint32, answers map[clustermap.NodeIndex]*wire.ListVideosResponse) (missing clustermap.SlotSet) {
	for slot := range clusterMap.GetCandidateSlots(group).All() {
		holders := clusterMap.Groups[group].Slots[slot]
		switch current, previous := answers[holders.Node], answers[holders.Previous]; {
		case current == nil:
			missing = missing.With(slot)
		case current.IsSynced:
		case current.IsIntact && previous != nil && previous.IsIntact &&
			clusterMap.Nodes[holders.Previous].State != clustermap.StateDown:
		default:
			missing = missing.With(slot)
		}
	}
	return missing
}
