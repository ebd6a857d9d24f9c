package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// branchEnds has the last segment of each branch of a journal that no other branch covers.
type branchEnds struct {
	// branches has the newest first.
	branches []journal.Branch
	// undecidedBranches also has those that are covered only by an operator's decision. None has Lineage.Discarded.
	undecidedBranches []journal.Branch
	states            map[journal.BatchID]format.SegmentState
}

// readBranchEnds downloads the last segment of each writer among videos. It disregards a segment that has been
// deleted since the listing, and one that is unreadable and that options excludes.
func (s *storage) readBranchEnds(ctx context.Context, videos []journal.Video, options RebuildOptions) (branchEnds, error) {
	segments := journal.ListLastSegments(videos)
	states := make([]format.SegmentState, len(segments))
	errs := make([]error, len(segments))
	var downloads errgroup.Group
	downloads.SetLimit(storeConcurrency)
	for segmentIndex, segment := range segments {
		downloads.Go(func() error {
			lineage := journal.BuildVersion2Lineage(segment.IndexID, segment.Epoch, segment.Sequence)
			changes := format.ChangeSet{}
			errs[segmentIndex] = s.downloadPayload(ctx, segment.ID, &changes)
			states[segmentIndex] = *cmp.Or(changes.State, &format.SegmentState{Lineage: lineage})
			return nil
		})
	}
	_ = downloads.Wait()

	ends := branchEnds{states: map[journal.BatchID]format.SegmentState{}}
	skippedIDs := videoIDSet{}
	for segmentIndex, segment := range segments {
		switch err := errs[segmentIndex]; {
		case err == nil:
			ends.branches = append(ends.branches, journal.Branch{Header: segment.Header, Lineage: states[segmentIndex].Lineage})
			ends.states[segment.BatchID] = states[segmentIndex]
		case errors.Is(err, client.ErrDeleted) || isUnreadable(err) && options.excludesID(segment.ID):
			skippedIDs[segment.ID] = true
		default:
			return branchEnds{}, err
		}
	}
	if len(skippedIDs) > 0 {
		return s.readBranchEnds(ctx, s.listRemainingSegments(ctx, videos, skippedIDs), options)
	}
	undecided := slices.Clone(ends.branches)
	for branchIndex := range undecided {
		undecided[branchIndex].Lineage.Discarded = nil
	}
	ends.undecidedBranches = journal.RemoveCoveredBranches(undecided)
	ends.branches = journal.RemoveCoveredBranches(ends.branches)
	return ends, nil
}

// listRemainingSegments returns the segments among videos that are neither skipped nor deleted. Collection deletes
// many at once, and readBranchEnds would find one per round trip.
func (s *storage) listRemainingSegments(ctx context.Context, videos []journal.Video, skippedIDs videoIDSet) []journal.Video {
	segments := slices.DeleteFunc(slices.Clone(videos), func(video journal.Video) bool { return video.Kind != journal.KindSegment })
	segmentIDs := journal.Replay{Segments: segments}.ListSegmentIDs()
	for segmentIndex, err := range checkVideos(ctx, segmentIDs, s.store.Stat) {
		if errors.Is(err, client.ErrDeleted) {
			skippedIDs[segmentIDs[segmentIndex]] = true
		}
	}
	return slices.DeleteFunc(segments, func(segment journal.Video) bool { return skippedIDs[segment.ID] })
}

// selectBranches returns the branches that a rebuild with options may restore. They differ only in empty batches.
func (e branchEnds) selectBranches(options RebuildOptions) ([]journal.Branch, error) {
	if options.KeptBranch != "" {
		return journal.SelectBranches(e.undecidedBranches, options.KeptBranch)
	}
	selected, err := journal.SelectBranches(e.branches, "")
	if err != nil || !options.hasLimit() {
		return selected, err
	}
	// Batches before this limit that an earlier one has discarded were a mistake, or are now part of a complete export.
	chosen := selected[0]
	chosen.Lineage.Discarded = nil
	if len(branchEnds{branches: e.undecidedBranches}.listUncoveredChanges(chosen)) > 0 {
		return nil, fmt.Errorf("%w, of which an earlier rebuild has discarded all but branch=%s: %s",
			journal.ErrFork, chosen.GetName(), journal.FormatBranches(e.undecidedBranches))
	}
	return selected, nil
}

// buildLineage returns the lineage of a database that continues last, and supersedes or discards every branch of e.
func (e branchEnds) buildLineage(last journal.Branch, options RebuildOptions) journal.Lineage {
	lineage := journal.Lineage{Term: noTerm, LastChange: last.Lineage.LastChange}
	lineage = lineage.Supersede(last.Lineage.Superseded...).Supersede(last.GetPosition())
	for _, branch := range e.branches {
		lineage.Discarded = lineage.Discarded.Merge(branch.Lineage.Discarded...)
		end := branch.GetPosition()
		// The takeover will fence a batch in progress, but not in the source of an import. An export of journal version 2 needs Until.
		mayBeImported := options.ExportedIDs != nil || options.hasLimit() && e.states[branch.BatchID].NextMarkerID == ""
		if !mayBeImported {
			end.Sequence++
		}
		if !options.hasLimit() && (options.KeptBranch == "" || branch.BatchID == last.BatchID) {
			lineage = lineage.Supersede(branch.Lineage.Superseded...).Supersede(end)
		} else {
			lineage.Discarded = lineage.Discarded.Merge(branch.Lineage.Superseded...).Merge(end)
		}
	}
	return lineage
}

// listUncoveredChanges returns the branches with a change that own neither has nor supersedes.
func (e branchEnds) listUncoveredChanges(own journal.Branch) []journal.Branch {
	isCovered := func(other journal.Branch) bool { return own.CoversBatch(other.Lineage.LastChange) }
	return slices.DeleteFunc(slices.Clone(e.branches), isCovered)
}

// readForeignChanges is listUncoveredChanges for the branch of a database, also before the takeover that follows its
// migration. That takeover moves the discarded batches from s3_journal to the head, so the table is read first.
func (e branchEnds) readForeignChanges(ctx context.Context, q sqldb.Querier) ([]journal.Branch, error) {
	registeredSequence, err := readLastRegisteredSequence(ctx, q)
	if err != nil {
		return nil, err
	}
	current, err := readHead(ctx, q)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(e.listUncoveredChanges(current.getBranch()), func(other journal.Branch) bool {
		return current.Lineage.Term == 0 && current.listSchema1Discards(registeredSequence).ContainsBatch(other.Lineage.LastChange)
	}), nil
}
