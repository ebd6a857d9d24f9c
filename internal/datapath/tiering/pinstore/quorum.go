package pinstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/pin"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	callTimeout = 20 * time.Second
	// A step is repeated while candidates are catching up, have a newer map than the coordinator, or may be
	// reclaiming the space of released replicas.
	maxAttemptCount = 5
	retryDelay      = 250 * time.Millisecond
)

// The errors of a request. Only after ErrNotDurable may it still take effect.
var (
	ErrNoReadQuorum = errors.New("too few replica candidates reported the video's pins")
	ErrNotDurable   = errors.New("too few replica candidates stored the request, which may still take effect, so repeat it")
)

// Request is an operator's promotion or demotion of videos.
type Request struct {
	IDs     []videoid.ID
	Regions []int
	// Duration is that of the pins, or 0 for a demotion.
	Duration time.Duration
	// CheckVideo runs between the read and the write of IDs[index], which an error cancels. It must fail once the caller
	// has given up, because the read may then have returned the version of that caller's next request.
	CheckVideo func(index int) error
}

// Outcome is the result of a Request for one video.
type Outcome struct {
	Record pin.Record // As written. Its highest version is that of the request.
	Err    error
}

// NeedsSpace reports whether the write has failed mainly because of full disks. Those candidates have the record in memory.
func (outcome Outcome) NeedsSpace() bool {
	return errors.Is(outcome.Err, ErrNotDurable) && errors.Is(outcome.Err, wire.ErrDiskFull)
}

// EncodeOutcomes returns the list of the records of targets, in their order.
func EncodeOutcomes(outcomes []Outcome, targets []peer.Target) []byte {
	records := make([]pin.Record, len(targets))
	for position, target := range targets {
		records[position] = outcomes[target.Index].Record
	}
	return pin.EncodeList(pin.List{Records: records})
}

// WriteRequest makes request durable, with a version above that of every earlier acknowledged request.
func (store *Store) WriteRequest(ctx context.Context, request Request) []Outcome {
	clocks := newClockSamples(store.Clock)
	errs := make([]error, len(request.IDs))
	records, highestVersions := store.readRecords(ctx, request.IDs, clocks, errs)
	startedAt, now := clocks.computeMedianTimes()
	var entry pin.Entry
	if request.Duration > 0 {
		entry.UntilUnixMillis = now.Add(request.Duration).UnixMilli()
	}
	outcomes := make([]Outcome, len(request.IDs))
	for index, id := range request.IDs {
		if err := request.CheckVideo(index); err != nil {
			errs[index] = fmt.Errorf("the request has not started: %w", err)
		}
		entry.Version = pin.ComputeNextVersion(startedAt, highestVersions[index])
		// The merge makes the record outlive the pins that it supersedes, also on candidates that lack them.
		outcomes[index].Record = pin.MergeRecords(records[index], store.newRecord(id, request.Regions, entry, now))
	}
	store.writeRecords(ctx, request.IDs, outcomes, errs)
	for index, err := range errs {
		outcomes[index].Err = err
	}
	return outcomes
}

// ReadPins returns the record that a read quorum has of each video. It writes a record without an active pin back to the
// candidates, so that one which has missed the demotion no longer keeps its replica for the ended pin.
func (store *Store) ReadPins(ctx context.Context, ids []videoid.ID) []Outcome {
	errs := make([]error, len(ids))
	records, _ := store.readRecords(ctx, ids, newClockSamples(store.Clock), errs)
	outcomes := make([]Outcome, len(ids))
	var endedIDs []videoid.ID
	var endedOutcomes []Outcome
	for index, record := range records {
		outcomes[index] = Outcome{Record: record, Err: errs[index]}
		if errs[index] == nil && record != (pin.Record{}) && !record.HasActivePin(time.Now()) {
			endedIDs = append(endedIDs, ids[index])
			endedOutcomes = append(endedOutcomes, outcomes[index])
		}
	}
	store.RepeatWrites(ctx, endedIDs, endedOutcomes) // A candidate that misses this refuses its release, which reports it.
	return outcomes
}

// RepeatWrites writes the record of outcomes[index] for ids[index] again, and returns nil for each that is now durable.
// The records keep their versions, so they supersede no later request.
func (store *Store) RepeatWrites(ctx context.Context, ids []videoid.ID, outcomes []Outcome) []error {
	errs := make([]error, len(ids))
	store.writeRecords(ctx, ids, outcomes, errs)
	return errs
}

// readRecords returns, for each video, the merged records of a read quorum and the highest version that it knows.
func (store *Store) readRecords(
	ctx context.Context, ids []videoid.ID, clocks clockSamples, errs []error,
) ([]pin.Record, []int64) {
	records := make([]pin.Record, len(ids))
	highestVersions := make([]int64, len(ids))
	quorumStep[wire.IDList, wire.PinStates, wire.PinState]{
		batch: peer.Batch[wire.IDList, wire.PinStates, wire.PinState]{
			Method: wire.ReadPins, IDs: ids, BuildRequest: peer.BuildIDList,
			GetResults: func(node clustermap.NodeIndex, response *wire.PinStates) []wire.PinState {
				clocks.addSample(node, time.Unix(0, response.ClockUnixNanos))
				return response.States
			},
		},
		isQuorum: (*clustermap.Map).IsReadQuorum,
		failure:  ErrNoReadQuorum,
		acceptResult: func(index int, state wire.PinState) error {
			list, err := pin.DecodeList(state.List, store.region)
			for _, record := range list.Records {
				records[index] = pin.MergeRecords(records[index], record)
			}
			highestVersions[index] = max(highestVersions[index], list.VersionFloor, records[index].GetHighestVersion())
			return err
		},
	}.callCandidates(ctx, store.Network, errs)
	return records, highestVersions
}

func (store *Store) writeRecords(ctx context.Context, ids []videoid.ID, outcomes []Outcome, errs []error) {
	quorumStep[wire.WritePinsRequest, wire.StatusList, wire.Status]{
		batch: peer.Batch[wire.WritePinsRequest, wire.StatusList, wire.Status]{
			Method: wire.WritePins, IDs: ids, GetResults: peer.GetStatuses,
			BuildRequest: func(_ clustermap.NodeIndex, ids []videoid.ID, targets []peer.Target) *wire.WritePinsRequest {
				return &wire.WritePinsRequest{IDs: ids, List: EncodeOutcomes(outcomes, targets)}
			},
		},
		isQuorum:     (*clustermap.Map).AreReplicasDurable,
		failure:      ErrNotDurable,
		acceptResult: func(int, wire.Status) error { return nil },
	}.callCandidates(ctx, store.Network, errs)
}

// quorumStep is a call to the candidates of videos, which succeeds for a video if a quorum answers under one map.
type quorumStep[Request, Response any, Result wire.Result[Result]] struct {
	batch    peer.Batch[Request, Response, Result]
	isQuorum func(clusterMap *clustermap.Map, group uint32, slots clustermap.SlotSet) bool
	failure  error
	// acceptResult takes a result with wire.StatusOK. If it fails, the result does not count.
	acceptResult func(index int, result Result) error
}

// callCandidates runs the step for each video whose element of errs is nil, and sets that element if the step fails.
func (step quorumStep[Request, Response, Result]) callCandidates(ctx context.Context, network *peer.Network, errs []error) {
	isPending := make([]bool, len(errs))
	for index, err := range errs {
		isPending[index] = err == nil
	}
	for attemptCount := 1; slices.Contains(isPending, true); attemptCount++ {
		step.runAttempt(ctx, network.GetView(), isPending, errs)
		if attemptCount == maxAttemptCount || slices.Contains(isPending, true) && !wait.Sleep(ctx, retryDelay) {
			return
		}
	}
}

// runAttempt sets the errors of the pending videos, and leaves only those pending whose failure is transient.
func (step quorumStep[Request, Response, Result]) runAttempt(ctx context.Context, view peer.View, isPending []bool, errs []error) {
	batch := step.batch
	batch.GetSlots = func(index int) clustermap.SlotSet {
		if !isPending[index] {
			return 0
		}
		// A candidate that is unresponsive is usually only busy, so it is called if the others do not suffice.
		group := batch.IDs[index].GetGroup()
		if responsiveSlots := view.GetResponsiveSlots(group, view.GetCandidateSlots(group)); step.isQuorum(view.Map, group, responsiveSlots) {
			return responsiveSlots
		}
		return view.GetCandidateSlots(group)
	}
	batch.IsSufficient = func(index int, acknowledgedSlots, _ clustermap.SlotSet) bool {
		group := batch.IDs[index].GetGroup()
		return view.HasGroup(group) && step.isQuorum(view.Map, group, acknowledgedSlots)
	}
	acknowledgedSlots := make([]clustermap.SlotSet, len(errs))
	failures := make([]peer.Failures, len(errs))
	isTransient := make([]bool, len(errs))
	for target, result := range batch.Scatter(ctx, view, peer.Options{Timeout: callTimeout}) {
		index, status := target.Index, result.GetStatus()
		if status == wire.StatusOK {
			status = wire.GetStatus(step.acceptResult(index, result))
		}
		if status == wire.StatusOK {
			acknowledgedSlots[index] = acknowledgedSlots[index].With(target.Slot)
		}
		isTransient[index] = isTransient[index] || isTransientStatus(status)
		failures[index].SetStatus(view.GetNode(batch.IDs[index].GetGroup(), target.Slot), status)
	}
	for index := range errs {
		switch {
		case !isPending[index]:
		case batch.IsSufficient(index, acknowledgedSlots[index], 0):
			errs[index] = nil
			isPending[index] = false
		default:
			errs[index] = failures[index].WrapError(view.Map, step.failure)
			isPending[index] = isTransient[index]
		}
	}
}

func isTransientStatus(status wire.Status) bool {
	return status == wire.StatusNotReady || status == wire.StatusStale || status == wire.StatusDiskFull
}

func (store *Store) handleRead(_ context.Context, origin peer.Origin, request *wire.IDList) (*wire.PinStates, error) {
	response := &wire.PinStates{States: make([]wire.PinState, len(request.IDs))}
	response.ClockUnixNanos = store.Clock.GetInstant().GetWallTime().UnixNano()
	for index, id := range request.IDs {
		// A group is ready once this process has pulled its records, so a lost or outdated file does not count either.
		if groups := store.Local.Groups; !groups.IsReady(id.GetGroup()) || !groups.IsSynced(id.GetGroup()) {
			response.States[index].Status = wire.StatusNotReady
			continue
		}
		response.States[index].List = pin.EncodeList(store.listRecords([]pin.Key{pin.GetKey(id)}))
		response.States[index].Status = wire.GetStatus(store.Local.CheckVersion(id, origin.Epoch))
	}
	return response, nil
}

func (store *Store) handleWrite(ctx context.Context, origin peer.Origin, request *wire.WritePinsRequest) (*wire.StatusList, error) {
	list, err := pin.DecodeList(request.List, store.region)
	if err != nil {
		return nil, err
	}
	if len(list.Records) != len(request.IDs) {
		return nil, fmt.Errorf("write pins: recordCount=%d videoCount=%d", len(list.Records), len(request.IDs))
	}
	return store.Local.AcknowledgeWrites(request.IDs, store.storeRequests(ctx, list.Records), origin.Epoch), nil
}

// storeRequests returns nil for each of records that this node has merged and fsynced.
func (store *Store) storeRequests(ctx context.Context, records []pin.Record) []error {
	errs := store.mergeRequests(records)
	saveErr := store.Local.RunUnlessStalled(func() error { return store.SaveRecords(ctx) })
	for index := range errs {
		errs[index] = cmp.Or(errs[index], saveErr)
	}
	return errs
}

// listRecords returns the records that the table has of keys.
func (store *Store) listRecords(keys []pin.Key) pin.List {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	list := pin.List{VersionFloor: store.table.GetVersionFloor()}
	for _, key := range keys {
		if record := store.table.GetRecord(key); record != (pin.Record{}) {
			list.Records = append(list.Records, record)
		}
	}
	return list
}
