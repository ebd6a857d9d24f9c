package replicate

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	maxConcurrentRestores = 32
	// firstPrimaryTimeout outlasts the transfer of a batch over a full link.
	firstPrimaryTimeout = 20 * time.Second
	// reconnectTimeout is how much later than this node another may reach the other regions after a cut.
	reconnectTimeout    = 2 * time.Second
	reconnectRetryDelay = 250 * time.Millisecond
	// unknownDemotionVersion stands for a request without DemotionVersions, which no demotion supersedes.
	unknownDemotionVersion = math.MaxInt64
)

func (replicator *Replicator) handleRestore(
	ctx context.Context, origin peer.Origin, request *wire.RestoreRequest,
) (*wire.StatusList, error) {
	if request.EndsWithCall {
		var stop func()
		ctx, stop = origin.WatchCancel(ctx)
		defer stop()
	}
	var errs []error
	if err := replicator.Local.RunUnlessStalled(func() error {
		err := replicator.Local.WaitUntilServing(ctx, request.IDs...)
		if err == nil {
			errs = replicator.RestoreReplicas(ctx, request)
		}
		return err
	}); err != nil {
		return &wire.StatusList{Statuses: slices.Repeat([]wire.Status{wire.GetStatus(err)}, len(request.IDs))}, nil
	}
	return replicator.Local.AcknowledgeWrites(request.IDs, errs, origin.Epoch), nil
}

// RestoreReplicas makes this node hold a verified replica of each video, and returns one error per video.
// Unless it is a promotion, it refuses a committed video with wire.ErrCommitted: otherwise repair
// and release would undo each other. It refuses a promotion that precedes a demotion with wire.ErrSuperseded.
func (replicator *Replicator) RestoreReplicas(ctx context.Context, request *wire.RestoreRequest) []error {
	errs := make([]error, len(request.IDs))
	var restores errgroup.Group
	restores.SetLimit(maxConcurrentRestores)
	for index, id := range request.IDs {
		demotionVersion := int64(unknownDemotionVersion)
		if index < len(request.DemotionVersions) {
			demotionVersion = request.DemotionVersions[index]
		}
		restores.Go(func() error {
			errs[index] = replicator.selectLimit(request).runPending(ctx, func() error {
				_, err, _ := replicator.restores.Do(fmt.Sprint(request.IsPromotion, demotionVersion, id), func() (any, error) {
					return nil, replicator.restoreVideo(ctx, id, demotionVersion, request)
				})
				return err
			})
			return nil
		})
	}
	_ = restores.Wait() // Each outcome is in errs.
	return errs
}

func (replicator *Replicator) restoreVideo(ctx context.Context, id videoid.ID, demotionVersion int64, request *wire.RestoreRequest) error {
	refusesCommitted := !request.IsPromotion
	isSuperseded := func() bool {
		return demotionVersion != unknownDemotionVersion && replicator.IsDemotedSince(id, demotionVersion)
	}
	entry, err := replicator.Local.GetEntry(id)
	switch {
	case err != nil:
		return err
	case refusesCommitted && entry.IsCommitted:
		return wire.ErrCommitted
	case isSuperseded():
		return wire.ErrSuperseded
	case entry.HasReplica && (request.IsPromotion || replicator.Local.VerifyReplica(id) == nil):
		return nil
	}
	if !request.IsPromotion {
		replicator.restoreOnFirstPrimary(ctx, replicator.Network.GetView(), id, request.Source)
	}
	fetch := func(chunkRange wire.ChunkRange) (localstore.Span, error) {
		if isSuperseded() {
			return localstore.Span{}, wire.ErrSuperseded
		}
		if request.IsPromotion {
			// Through the resolver, so that the promotion shares the readers' rebuild.
			return replicator.Reader.FetchSharedRange(ctx, chunkRange)
		}
		span, err := replicator.Resolver.FetchInBackground(ctx, chunkRange, request.Source)
		if current, _ := replicator.Local.GetEntry(id); refusesCommitted && current.IsCommitted { // A demotion has overtaken the copy.
			span.Release()
			return localstore.Span{}, wire.ErrCommitted
		}
		return span, err
	}
	runWrite := func(write func() error) error {
		if refusesCommitted {
			return replicator.Local.WriteUnlessCommitted(id, write)
		}
		if isSuperseded() {
			return wire.ErrSuperseded
		}
		err := write()
		if err == nil && isSuperseded() { // The demotion has overtaken the write, so the replica would count as later.
			replicator.RepeatDemotion(id)
			return wire.ErrSuperseded
		}
		return err
	}
	err = replicator.selectLimit(request).runCopying(ctx, id, func() error { return replicator.copyVideo(id, fetch, runWrite) })
	if err != nil {
		return err
	}
	view := replicator.Network.GetView()
	if entry.IsCommitted && view.HoldsSlotIn(id.GetGroup(), view.GetOwnerSlot(id.GetGroup(), view.Region)) {
		replicator.promotionCount.Inc()
	}
	return nil
}

// copyVideo passes the step that stores the replica to runWrite.
func (replicator *Replicator) copyVideo(
	id videoid.ID, fetch func(wire.ChunkRange) (localstore.Span, error), runWrite func(func() error) error,
) error {
	if id.GetChunkCount() == 1 {
		span, err := fetch(wire.ChunkRange{ID: id, Count: 1})
		if err != nil {
			return err
		}
		defer span.Release()
		return runWrite(func() error { return replicator.Local.PutReplica(id, span.Chunks[0]) })
	}
	replica, err := replicator.Local.StageReplica(blobstore.StageOptions{
		IsInterruptible: true, IsS3Journal: id.GetMediaType() == videoid.MediaTypeS3Journal,
	})
	if err != nil {
		return err
	}
	defer replica.Cancel()
	for chunkRange := range wire.SplitVideo(id) {
		span, err := fetch(chunkRange)
		for position := 0; err == nil && position < len(span.Chunks); position++ {
			err = replica.WriteChunk(chunkRange.First+position, span.Chunks[position])
		}
		if span.Release(); err != nil {
			return err
		}
	}
	return runWrite(func() error { return replica.Seal(id) })
}

// restoreOnFirstPrimary makes a region's second primary wait until the first has the video, so that it crosses
// between regions once.
func (replicator *Replicator) restoreOnFirstPrimary(ctx context.Context, view peer.View, id videoid.ID, source clustermap.NodeIndex) {
	firstSlot := view.Region * view.GetWidth(id.GetGroup())
	if !view.HoldsSlotIn(id.GetGroup(), clustermap.SlotSet(0).With(firstSlot+1)) {
		return
	}
	if node := view.GetNode(id.GetGroup(), firstSlot); node != source && view.IsResponsive(node) && !view.IsStalled(node) {
		ctx, cancel := context.WithTimeout(ctx, firstPrimaryTimeout)
		defer cancel()
		for { // After a lasting failure, this node fetches from another region.
			response, err := peer.Call(ctx, view, node, wire.Restore, &wire.RestoreRequest{IDs: []videoid.ID{id}, Source: source}, GetBulkOptions())
			if err != nil || !slices.Contains(response.Statuses, wire.StatusFailed) {
				replicator.failingSince.Delete(node)
				return
			}
			since, _ := replicator.failingSince.LoadOrStore(node, time.Now())
			if time.Since(since.(time.Time)) >= reconnectTimeout || !wait.Sleep(ctx, reconnectRetryDelay) {
				return
			}
		}
	}
}
