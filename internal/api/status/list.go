package status

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxGroupsPerPage bounds the calls for one page of a sparse library.
const maxGroupsPerPage = 256

// Page is part of the library, in ID order. It may be short, or even empty, before the last page.
type Page struct {
	IDs []videoid.ID
	// Next is the position after which the next page starts, or nil after the last page.
	Next *videoid.ID
}

// ListVideos returns up to limit videos that sort after the given position. It fails rather than
// leave out an acknowledged video.
func ListVideos(ctx context.Context, view peer.View, after videoid.ID, limit int) (Page, error) {
	return listPage(ctx, view, after, limit, false)
}

// ListTombstones is ListVideos for the deleted videos.
func ListTombstones(ctx context.Context, view peer.View, after videoid.ID, limit int) (Page, error) {
	return listPage(ctx, view, after, limit, true)
}

func listPage(ctx context.Context, view peer.View, after videoid.ID, limit int, listsDeleted bool) (Page, error) {
	var page Page
	view = view.TrackEpochs()
	firstGroup := int(after.GetGroup())
	endGroup := min(firstGroup+maxGroupsPerPage, len(view.Groups))
	// The groups are listed in batches of growing batchCount, so a dense library reads one group and a sparse one
	// takes few round trips.
	for group, batchCount := firstGroup, 1; group < endGroup; group, batchCount = group+batchCount, 4*batchCount {
		groupPages := make([]Page, min(batchCount, endGroup-group))
		var calls errgroup.Group
		for offset := range groupPages {
			calls.Go(func() (err error) {
				groupPages[offset], err = listGroup(ctx, view, uint32(group+offset), after, limit-len(page.IDs), listsDeleted)
				return err
			})
		}
		if err := calls.Wait(); err != nil {
			return Page{}, err
		}
		for _, groupPage := range groupPages {
			if page.IDs = append(page.IDs, groupPage.IDs...); len(page.IDs) >= limit {
				return Page{IDs: page.IDs[:limit], Next: &page.IDs[limit-1]}, nil
			}
			if groupPage.Next != nil {
				return Page{IDs: page.IDs, Next: groupPage.Next}, nil
			}
		}
	}
	nextGroup := max(firstGroup, endGroup)
	if nextGroup >= len(view.Groups) {
		// New groups change no other group, and may be in any cell. The holders of their videos have a map with them.
		view.PingMembers(ctx, callTimeout)
		var err error
		if view, err = view.FetchNewestView(ctx); err != nil {
			return Page{}, fmt.Errorf("list the groups of a newer map: %w", err)
		}
	}
	if nextGroup < len(view.Groups) {
		page.Next = new(slices.MaxFunc([]videoid.ID{after, videoid.GetBucketStart(uint32(nextGroup), 0)}, videoid.Compare))
	}
	return page, nil
}

// listGroup merges the lists of the group's candidates. An acknowledged video has a replica, a commit marker
// or a tombstone on at least one of them, if no more than a region plus two machines are missing.
func listGroup(ctx context.Context, view peer.View, group uint32, after videoid.ID, limit int, listsDeleted bool) (page Page, err error) {
	request := &wire.ListVideosRequest{Group: group, Limit: limit}
	if after.GetGroup() == group {
		request.After = after
	}
	isDeleted, answers := map[videoid.ID]bool{}, map[clustermap.NodeIndex]*wire.ListVideosResponse{}
	for _, reply := range queryCandidates(ctx, view, request) {
		if reply.Err != nil {
			continue
		}
		answers[reply.Node] = reply.Response
		videos := reply.Response.Videos
		for _, video := range videos {
			isDeleted[video.ID] = isDeleted[video.ID] || video.IsDeleted
		}
		// Beyond the end of a full list, that holder's videos are still unknown.
		if len(videos) == limit && (page.Next == nil || videoid.Compare(videos[limit-1].ID, *page.Next) < 0) {
			page.Next = &videos[limit-1].ID
		}
	}
	if missing := findMissingSlots(view.Map, group, answers); !view.IsWithinFaultBudget(group, missing) {
		return Page{}, explainMissingSlots(view, group, missing, answers)
	}
	for id, hasTombstone := range isDeleted {
		if hasTombstone == listsDeleted && (page.Next == nil || videoid.Compare(id, *page.Next) <= 0) {
			page.IDs = append(page.IDs, id)
		}
	}
	slices.SortFunc(page.IDs, videoid.Compare)
	return page, nil
}

// explainMissingSlots names the silent holders of missing, because the others may be waiting for them.
func explainMissingSlots(view peer.View, group uint32, missing clustermap.SlotSet,
	answers map[clustermap.NodeIndex]*wire.ListVideosResponse,
) error {
	err := fmt.Errorf("list group=%d: %d of %d replica candidates are unreachable or catching up",
		group, missing.Count(), clustermap.RegionCount*clustermap.CandidateCount)
	var silentNames []string
	for _, node := range view.GetHolders(group, missing) {
		if answers[node] == nil {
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
		case current == nil || !current.IsVerified:
			missing = missing.With(slot)
		case current.IsSynced:
		case current.IsIntact && previous != nil && previous.IsVerified && previous.IsIntact &&
			clusterMap.Nodes[holders.Previous].State != clustermap.StateDown:
		default:
			missing = missing.With(slot)
		}
	}
	return missing
}
