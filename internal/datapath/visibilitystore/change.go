package visibilitystore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/platform/clock"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// MaxBatchCount is the most videos of one request.
	MaxBatchCount = 1000
	// requestTimeout bounds a request with all its attempts, and so the age of every vote that it counts.
	requestTimeout = 4 * time.Second
	// The delay between two attempts is random. Its bound doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 800 * time.Millisecond
)

// The errors of a request.
var (
	ErrNotFinalized = errors.New("blocks and delete.retention need format version 4: upgrade every node, and finalize the upgrade")
	ErrNotDurable   = errors.New("too few holders stored the change to make it durable, and it may still take effect")
	ErrNoReadQuorum = errors.New("too few holders reported the video's state")
)

// Outcome is the result of a request for one video.
type Outcome struct {
	// Record is the accepted record, if Err is nil or visibility.ErrSuperseded.
	Record visibility.Record
	// Err wraps videoid.ErrDeleted if the video is purged, unless the request is a delete or an expiry.
	Err error
	// remainingMillis is the time that an expiry has found to be left of the retention.
	remainingMillis int64
}

// request is one call of ChangeRecords.
type request struct {
	*Store
	operation visibility.Operation
	startedAt clock.Instant
	videos    []video
}

// video is the state of one video in a request.
type video struct {
	Outcome
	id     videoid.ID
	change visibility.Change
	// minBallot is below the ballot of the next attempt.
	minBallot visibility.Ballot
	isPending bool
	// needsTombstone means that a candidate has a tombstone, or that a durable set has voted for the expired value.
	needsTombstone bool
}

// ChangeRecords changes at most MaxBatchCount distinct videos, and returns once that is durable or has failed. changes has one
// element for all of ids, or one for each, with the same Operation. It takes two round trips, whatever the number of videos.
func (store *Store) ChangeRecords(ctx context.Context, ids []videoid.ID, changes ...visibility.Change) []Outcome {
	if len(ids) == 0 {
		return nil
	}
	if !store.Network.GetView().AllowsFormat(clustermap.FormatVersion4) {
		return slices.Repeat([]Outcome{{Err: ErrNotFinalized}}, len(ids))
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request := &request{Store: store, operation: changes[0].Operation, startedAt: store.Clock.GetInstant(), videos: make([]video, len(ids))}
	for index, id := range ids {
		request.videos[index] = video{id: id, change: changes[index%len(changes)], minBallot: store.GetRecord(id).PromisedBallot, isPending: true}
	}
	isPending := func(current *video) bool { return current.isPending }
	for delayBound := minRetryDelay; ; delayBound = min(2*delayBound, maxRetryDelay) {
		request.runAttempt(ctx, request.selectVideos(isPending))
		if len(request.selectVideos(isPending)) == 0 || !wait.Sleep(ctx, rand.N(delayBound)) {
			break
		}
	}
	request.writeTombstones(ctx, request.selectVideos(func(current *video) bool { return current.needsTombstone }))
	outcomes := make([]Outcome, len(ids))
	for index, current := range request.videos {
		outcomes[index] = current.Outcome
	}
	return outcomes
}

func (request *request) selectVideos(isSelected func(*video) bool) (videos []*video) {
	for index := range request.videos {
		if isSelected(&request.videos[index]) {
			videos = append(videos, &request.videos[index])
		}
	}
	return videos
}

func listIDs(videos []*video) []videoid.ID {
	ids := make([]videoid.ID, len(videos))
	for index, current := range videos {
		ids[index] = current.id
	}
	return ids
}

// runAttempt runs both phases with new ballots. It sets the outcomes of videos, and leaves those pending whose failure is transient.
func (request *request) runAttempt(ctx context.Context, videos []*video) {
	view := request.Network.GetView()
	// The clock only makes a refusal unlikely.
	clockBallot := visibility.Ballot(request.Clock.GetInstant().GetWallTime().UnixMicro())
	promises := make([]visibility.Record, len(videos))
	for index, current := range videos {
		current.minBallot = max(clockBallot, current.minBallot+1)
		promises[index] = visibility.Record{ID: current.id, PromisedBallot: current.minBallot}
	}
	prepare := phase[wire.VisibilityRecords]{
		method: wire.PrepareVisibility, ids: listIDs(videos), buildRequest: buildRecordRequest(promises),
		isQuorum:        (*clustermap.Map).AreReplicasDurable, // Guard: PrepareNeedsDurableSet.
		awaitsAllVoters: request.operation == visibility.Expire,
	}
	tallies := prepare.collectVotes(ctx, view)
	timeoutErr := request.checkTimeout(ctx)
	var preparedVideos []*video
	var proposals []visibility.Record
	for index, current := range videos {
		if prepared := &tallies[index]; current.recordPhase(view, prepared, timeoutErr) {
			ballot, clocks := promises[index].PromisedBallot, prepared.clocks.ComputeClocks()
			value, err := visibility.ApplyChange(prepared.record, current.change, ballot, clocks)
			current.Outcome = Outcome{visibility.NewProposal(current.id, ballot, value), err, prepared.record.GetDueUnixMillis() - clocks.AgreedUnixMillis}
			preparedVideos, proposals = append(preparedVideos, current), append(proposals, current.Record) // Guard: UnchangedValueIsWritten.
		}
	}
	request.acceptProposals(ctx, preparedVideos, proposals)
}

// acceptProposals runs the second phase, and announces its results.
func (request *request) acceptProposals(ctx context.Context, videos []*video, proposals []visibility.Record) {
	view := request.Network.GetView()
	accept := phase[wire.VisibilityRecords]{
		method: wire.AcceptVisibility, ids: listIDs(videos), buildRequest: buildRecordRequest(proposals),
		isQuorum: (*clustermap.Map).AreReplicasDurable, // Guard: AcceptNeedsDurableSet.
	}
	var awaitNeighbors func()
	accept.onFirstVotes = func() { // A stored record spreads in any case, so its announcement shares the phase's round trip.
		awaitNeighbors = request.AnnounceRecords(ctx, slices.DeleteFunc(slices.Clone(proposals), func(record visibility.Record) bool { return record.IsExpired }))
	}
	tallies := accept.collectVotes(ctx, view)
	timeoutErr := request.checkTimeout(ctx)
	var accepted []visibility.Record
	for index, current := range videos {
		if !current.recordPhase(view, &tallies[index], timeoutErr) {
			continue
		}
		if current.Record.IsExpired { // Guards: TombstoneFollowsAccept, TombstoneNeedsOwnVotes.
			current.needsTombstone = true
			continue
		}
		accepted = append(accepted, current.Record)
	}
	request.PublishRecords(accepted)
	if awaitNeighbors == nil {
		awaitNeighbors = request.AnnounceRecords(ctx, accepted)
	}
	awaitNeighbors() // The announcement then outlives a crash of this node and of every candidate.
}

// checkTimeout follows the last vote of each phase. After requestTimeout a voter may have lost its vote and caught up without it.
// A pause or a suspend of this process can hide that time from ctx.
func (request *request) checkTimeout(ctx context.Context) error {
	if elapsed := request.Clock.GetElapsed(request.startedAt); elapsed >= requestTimeout { // Guard: TimeoutFollowsLastVote.
		return fmt.Errorf("%w: elapsed=%s timeout=%s", ErrNotDurable, elapsed.Round(time.Millisecond), requestTimeout)
	}
	if err := ctx.Err(); err != nil { // Guard: FailedRequestStops.
		return fmt.Errorf("%w: %w", ErrNotDurable, err)
	}
	return nil
}

// recordPhase reports whether a phase has succeeded for the video. Otherwise it sets the outcome.
func (current *video) recordPhase(view peer.View, votes *tally, timeoutErr error) (hasSucceeded bool) {
	err := votes.getError(view, ErrNotDurable)
	if err == nil {
		err = timeoutErr
	}
	current.minBallot = max(current.minBallot, votes.refusedBallot)
	current.needsTombstone = votes.hasTombstone
	current.isPending = err != nil && !votes.hasTombstone && votes.isTransient && timeoutErr == nil
	if err != nil {
		current.Outcome = Outcome{Err: err}
	}
	return err == nil
}

// writeTombstones purges videos. A delete of one has succeeded once its tombstone is durable, and any other request has failed.
func (request *request) writeTombstones(ctx context.Context, videos []*video) {
	view, ids := request.Network.GetView(), listIDs(videos)
	storedSlots, failures := make([]clustermap.SlotSet, len(videos)), make([]peer.Failures, len(videos))
	isDurable, durableCount := make([]bool, len(videos)), 0
	for target, status := range peer.WriteFlags(ctx, view, wire.PurgeVideos, ids, peer.Options{Timeout: requestTimeout}) {
		index, group := target.Index, ids[target.Index].GetGroup()
		if failures[index].SetStatus(view.GetNode(group, target.Slot), status); status == wire.StatusOK {
			storedSlots[index] = storedSlots[index].With(target.Slot)
		}
		if !isDurable[index] && view.AreReplicasDurable(group, storedSlots[index]) {
			isDurable[index] = true
			durableCount++
		}
		if durableCount == len(videos) {
			break
		}
	}
	for index, current := range videos {
		switch operation := request.operation; {
		case operation != visibility.Delete && operation != visibility.Expire:
			current.Err = videoid.ErrDeleted
		case isDurable[index]:
			current.Err = nil
		default:
			current.Err = failures[index].WrapError(view.Map, ErrNotDurable)
		}
	}
}
