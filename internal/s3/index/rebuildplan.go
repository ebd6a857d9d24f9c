package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/s3/journal"
)

// rebuildPlan is what a rebuild has decided from the store, before it touches the database.
//
// The rebuilt database must become outdated by any batch that it lacks. So it names every marker that another copy
// may still use, and confirms them after the listing. A batch that was acknowledged before that confirmation has
// deleted the marker that its parent names, and its segment is then in any later listing.
type rebuildPlan struct {
	*storage
	options   RebuildOptions
	inventory journalInventory
	extents   *extentListing
	// ends includes the batches that options discards.
	ends branchEnds
	// markers are those that are not deleted. The unreadable ones are also in unreadableIDs.
	markers       map[string]journal.Header
	unreadableIDs []string
	// isOutdated is set if a writer has overtaken the listing.
	isOutdated bool
	// isExact is headState.IsExactRebuild.
	isExact bool
	replay  journal.Replay
	state   headState
}

func (s *storage) planRebuildOnce(ctx context.Context, options RebuildOptions) (*rebuildPlan, error) {
	p := &rebuildPlan{storage: s, options: options}
	steps := []func(context.Context) error{
		p.listJournal, p.requireExportedVideos, p.confirmMarkers, p.detectWriter, p.selectReplay,
		p.inheritLastBatch, p.deriveVersion2Tiebreakers, p.limitOrphanCutoff,
	}
	for _, runStep := range steps {
		if err := runStep(ctx); err != nil {
			return nil, err
		}
	}
	return p, nil
}

func (p *rebuildPlan) listJournal(ctx context.Context) (err error) {
	p.extents = newExtentListing()
	p.inventory, err = p.readInventory(ctx, p.extents.addExtent)
	if err != nil {
		return err
	}
	if len(p.inventory.videos) == 0 && len(p.inventory.foreignIDs) > 0 {
		return ErrWrongKey
	}
	p.ends, err = p.readBranchEnds(ctx, p.inventory.videos, p.options)
	if err == nil && len(p.ends.branches) == 0 {
		return cmp.Or(p.inventory.requireReadable(RebuildOptions{}), journal.ErrEmpty)
	}
	return err
}

// requireExportedVideos keeps an import that lacks the last segments from restoring earlier names than the export's.
func (p *rebuildPlan) requireExportedVideos(context.Context) error {
	if p.options.ExportedIDs == nil {
		return nil
	}
	listedIDs := p.inventory.collectVideoIDs()
	for _, videoID := range slices.Sorted(maps.Keys(p.options.ExportedIDs)) {
		if !listedIDs[videoID] && !p.inventory.foreignIDs[videoID] && !hasMarkerSize(videoID) {
			return fmt.Errorf("%w: videoID=%s: complete the import, and pass the manifest of the last one; if the cluster has deleted "+
				"the video, import into a new cluster, or pass --until to restore what remains", errIncompleteImport, videoID)
		}
	}
	return p.inventory.requireReadable(p.options)
}

// listMarkerCandidates returns the listed markers that a batch or a takeover may still delete, and those that the
// last segments name. An unreadable video of a marker's size counts as a KindMarker, unless a segment names it.
func (p *rebuildPlan) listMarkerCandidates() map[string]journal.Header {
	candidates := map[string]journal.Header{}
	newest := p.ends.branches[0]
	for _, video := range p.inventory.videos {
		// The database of an index of journal version 2 names one more marker.
		isRetired := video.Kind == journal.KindMarker && video.Epoch <= newest.Epoch && video.Sequence < newest.Sequence-markerCount
		if video.Kind.IsMarker() && !isRetired {
			candidates[video.ID] = video.Header
		}
	}
	for videoID := range p.inventory.unreadableErrors {
		if hasMarkerSize(videoID) {
			candidates[videoID] = journal.Header{Kind: journal.KindMarker}
		}
	}
	for _, branch := range p.ends.branches {
		if state := p.ends.states[branch.BatchID]; state.NextMarkerID != "" {
			candidates[state.NextMarkerID] = journal.Header{Kind: journal.KindMarker}
			candidates[state.OwnerMarkerID] = journal.Header{Kind: journal.KindOwnerMarker}
		}
	}
	return candidates
}

func (p *rebuildPlan) confirmMarkers(ctx context.Context) error {
	p.markers = p.listMarkerCandidates()
	listedIDs := p.inventory.collectVideoIDs()
	markerIDs := slices.Sorted(maps.Keys(p.markers))
	for markerIndex, err := range checkVideos(ctx, markerIDs, p.store.ConfirmNotDeleted) {
		markerID := markerIDs[markerIndex]
		if errors.Is(err, client.ErrDeleted) {
			delete(p.markers, markerID)
			continue
		}
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return err
		}
		readErr := p.inventory.unreadableErrors[markerID]
		if !listedIDs[markerID] {
			readErr = p.store.Stat(ctx, markerID)
		}
		switch {
		case readErr == nil:
		case !isUnreadable(readErr):
			return readErr
		// An export lacks the markers that were retired while it ran.
		case errors.Is(readErr, client.ErrDeleted) || !listedIDs[markerID] && p.options.hasLimit():
			delete(p.markers, markerID)
		case p.options.SkipsUnreadableMarkers || !p.mayProveEnd(markerID):
			p.unreadableIDs = append(p.unreadableIDs, markerID)
		default:
			return fmt.Errorf("%w: %w: after an import, pass --manifest; if the cluster has lost it, pass --skip-unreadable-markers",
				errUnreadableMarker, readErr)
		}
	}
	return nil
}

// mayProveEnd reports whether a last segment names the marker, or names none.
func (p *rebuildPlan) mayProveEnd(markerID string) bool {
	return slices.ContainsFunc(p.ends.branches, func(branch journal.Branch) bool {
		state := p.ends.states[branch.BatchID]
		return state.NextMarkerID == "" || markerID == state.NextMarkerID || markerID == state.OwnerMarkerID
	})
}

// isComplete reports whether no batch has followed that of branch, and no takeover.
func (p *rebuildPlan) isComplete(branch journal.Branch) bool {
	state := p.ends.states[branch.BatchID]
	_, hasNextMarker := p.markers[state.NextMarkerID]
	_, hasOwnerMarker := p.markers[state.OwnerMarkerID]
	return hasNextMarker && hasOwnerMarker
}

// detectWriter lists the store again, unless the markers show that the first listing has every acknowledged batch.
func (p *rebuildPlan) detectWriter(ctx context.Context) error {
	if len(p.ends.branches) == 1 && p.isComplete(p.ends.branches[0]) {
		return nil
	}
	// Without a marker, no takeover could fence this database. Of two such rebuilds, at least one lists the other's markers.
	isFenceable := func(header journal.Header) bool { return header.Kind != journal.KindTiebreaker }
	if !slices.ContainsFunc(slices.Collect(maps.Values(p.markers)), isFenceable) {
		if err := p.addMarkers(ctx); err != nil {
			return err
		}
	}
	second, err := p.readInventory(ctx, nil)
	if err != nil {
		return err
	}
	knownIDs := p.inventory.collectVideoIDs()
	for videoID := range second.collectVideoIDs() {
		_, isMarker := p.markers[videoID]
		p.isOutdated = p.isOutdated || !knownIDs[videoID] && !isMarker
	}
	return p.inventory.requireReadable(p.options)
}

func (p *rebuildPlan) addMarkers(ctx context.Context) error {
	newest := p.ends.branches[0]
	// The epoch 0 keeps a later rebuild from taking these for the markers of a takeover.
	header := journal.Header{IndexID: newest.IndexID, Sequence: newest.Sequence}
	added, err := p.uploadMarkerSet(ctx, header, 1)
	for kind, videoIDs := range map[journal.Kind][]string{
		journal.KindMarker: added.markerIDs, journal.KindOwnerMarker: added.ownerMarkerIDs, journal.KindTiebreaker: added.tiebreakerIDs,
	} {
		for _, videoID := range videoIDs {
			p.markers[videoID] = journal.Header{Kind: kind}
		}
	}
	return err
}

func (p *rebuildPlan) selectReplay(ctx context.Context) (err error) {
	videos, ends := p.inventory.videos, p.ends
	if p.options.hasLimit() {
		videos = journal.SelectWithAncestors(videos, p.options.includesVideo)
		ends, err = p.readBranchEnds(ctx, videos, p.options)
		if err != nil {
			return err
		}
	}
	candidates, err := ends.selectBranches(p.options)
	if errors.Is(err, journal.ErrFork) {
		return fmt.Errorf("%w: pass --keep-branch with one of them, which discards the others", err)
	}
	for _, branch := range candidates {
		p.replay, err = journal.PlanReplay(videos, branch.Header)
		err = cmp.Or(err, p.checkEnd(videos, ends, branch))
		if err == nil {
			_, hasOwnerMarker := p.markers[ends.states[branch.BatchID].OwnerMarkerID]
			p.isExact = (hasOwnerMarker || p.hasOnlyVersion2Markers()) && !p.options.hasLimit() && p.options.KeptBranch == ""
			p.state = p.buildState(branch)
			return nil
		}
	}
	switch {
	case !errors.Is(err, journal.ErrGap):
		return err
	case p.isOutdated:
		return fmt.Errorf("%w: %w", errConcurrentWriter, err)
	default:
		return fmt.Errorf("%w: after an import, pass the export's --manifest; otherwise run `coralreel-s3 checkpoint` "+
			"if you have the database, or pass --until with an earlier time", err)
	}
}

// checkEnd returns journal.ErrGap if the markers among videos show that a lost segment follows branch.
func (p *rebuildPlan) checkEnd(videos []journal.Video, ends branchEnds, branch journal.Branch) error {
	if p.isComplete(branch) {
		return nil
	}
	// Only a takeover deletes the next marker without a segment, and it deletes the owner marker first.
	_, hasOwnerMarker := p.markers[ends.states[branch.BatchID].OwnerMarkerID]
	mayBeLast := p.isOutdated || p.options.hasLimit() || !hasOwnerMarker
	for _, video := range videos {
		// A marker proves that the parent of its batch was durable.
		isLater := video.Kind == journal.KindMarker && video.Epoch >= branch.Epoch && video.Sequence-1 > branch.Sequence
		isOfOtherBranch := func(other journal.Branch) bool {
			return other.BatchID != branch.BatchID && video.Sequence <= other.Sequence+1
		}
		if isLater && !slices.ContainsFunc(ends.branches, isOfOtherBranch) {
			return fmt.Errorf("%w: missingSequence=%d", journal.ErrGap, video.Sequence-1)
		}
	}
	if !mayBeLast {
		return fmt.Errorf("%w: missingSequence=%d", journal.ErrGap, branch.Sequence+1)
	}
	return nil
}

// limitOrphanCutoff keeps the time of a writer whose clock was ahead from refusing uploads. No released orphan is newer than now.
func (p *rebuildPlan) limitOrphanCutoff(ctx context.Context) error {
	nodeTime, err := p.store.GetNodeTime(ctx)
	p.state.OrphanCutoffMillis = min(p.state.OrphanCutoffMillis, nodeTime.Add(maxNodeTimeLag).UnixMilli())
	return err
}

// buildState returns the head of the rebuilt database. Its first segment will record that it supersedes every
// branch of the listing.
//
// The last batch is both applied and pending. Its segment may come from an upload that was never
// acknowledged, so the first writer uploads it again before a later batch depends on it.
func (p *rebuildPlan) buildState(last journal.Branch) headState {
	state := headState{IndexID: last.IndexID, Applied: getPosition(last.Header), Pending: getPosition(last.Header)}
	state.Lineage, state.IsExactRebuild = p.ends.buildLineage(last, p.options), p.isExact
	for _, branch := range p.ends.branches {
		state.CollectionPausedUntilMillis = max(state.CollectionPausedUntilMillis, p.ends.states[branch.BatchID].CollectionPausedUntilMillis)
		// The journal lacks the cutoff, which precedes its batch.
		state.OrphanCutoffMillis = max(state.OrphanCutoffMillis, branch.UnixMillis)
	}
	for _, video := range p.inventory.videos {
		state.Epoch = max(state.Epoch, video.Epoch+1)
	}
	tiebreakerIDs := map[int64][]string{}
	for _, markerID := range slices.Sorted(maps.Keys(p.markers)) {
		switch header := p.markers[markerID]; {
		case header.Kind == journal.KindTiebreaker:
			tiebreakerIDs[header.Epoch] = append(tiebreakerIDs[header.Epoch], markerID)
		case header.Kind == journal.KindOwnerMarker || p.isVersion2SpareMarker(header):
			state.OwnerMarkerIDs = append(state.OwnerMarkerIDs, markerID)
		default:
			state.MarkerIDs = append(state.MarkerIDs, markerID)
		}
	}
	for _, epoch := range slices.Sorted(maps.Keys(tiebreakerIDs)) {
		state.TiebreakerIDs = append(state.TiebreakerIDs, tiebreakerIDs[epoch])
	}
	return state.abandonMarkers(p.unreadableIDs)
}
