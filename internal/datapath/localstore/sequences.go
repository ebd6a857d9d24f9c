package localstore

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	sequenceStateName    = "sequences"
	sequenceStateVersion = 1
)

// storedSequences is the JSON value that the store keeps under sequenceStateName.
type storedSequences struct {
	Version int                             `json:"version"`
	Own     uint64                          `json:"own"`
	Highest map[clustermap.NodeIndex]uint64 `json:"highest"`
}

// SequenceTable detects disks that were restored from an old copy, or wiped and initialized again. Their
// content is consistent, so only other nodes can detect them: each node keeps raising a sequence number on its
// disks, and its peers persist the highest value that they have seen.
//
// Invariants:
//   - own is fsynced before a peer sees it, so a node whose own is below any peer's value has lost writes.
//   - own rises only while the GroupTable claims no tombstone that the disks may have lost.
//   - own rises only on the disks that the map names, so a process that awaits its commit disturbs no running node.
//   - own follows the wall clock only when a process has caught up, and otherwise rises by one per round. So a former
//     process that keeps running never passes its replacement.
type SequenceTable struct {
	store      blobstore.Store
	own        atomic.Uint64
	ownAtStart uint64
	// hasAdvanced means that own has risen since the start, and since the last proof that it is outdated.
	hasAdvanced atomic.Bool

	mutex   sync.Mutex
	highest map[clustermap.NodeIndex]uint64
	isDirty bool // highest has changed since the last save began, or that save failed.

	saveMutex sync.Mutex // Orders the saves, and is taken before mutex.
}

func openSequenceTable(store blobstore.Store) (*SequenceTable, error) {
	stored := storedSequences{Version: sequenceStateVersion, Highest: map[clustermap.NodeIndex]uint64{}}
	value, err := store.GetValue(sequenceStateName)
	if err == nil && value != nil {
		err = json.Unmarshal(value, &stored)
	}
	if err != nil {
		return nil, fmt.Errorf("load disk sequences: %w", err)
	}
	if stored.Version != sequenceStateVersion {
		return nil, fmt.Errorf("load disk sequences: formatVersion=%d expectedFormatVersion=%d", stored.Version, sequenceStateVersion)
	}
	table := &SequenceTable{store: store, highest: stored.Highest, ownAtStart: stored.Own}
	table.own.Store(stored.Own)
	return table, nil
}

// GetOwn returns the sequence number of this node's disks.
func (table *SequenceTable) GetOwn() uint64 { return table.own.Load() }

// ObserveSequence records that the disks of node have reached sequence, and reports whether that is below
// an earlier observation.
func (table *SequenceTable) ObserveSequence(node clustermap.NodeIndex, sequence uint64) (isOutdated bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if sequence > table.highest[node] {
		table.highest[node], table.isDirty = sequence, true
	}
	return sequence < table.highest[node]
}

// save persists the table. If minOwn is above zero, it also raises own to at least minOwn.
// A failed save leaves own unchanged, and the next one repeats it.
func (table *SequenceTable) save(minOwn uint64) error {
	table.saveMutex.Lock()
	defer table.saveMutex.Unlock()
	table.mutex.Lock()
	stored := storedSequences{Version: sequenceStateVersion, Own: max(table.GetOwn(), minOwn), Highest: maps.Clone(table.highest)}
	hasChanged := table.isDirty || stored.Own != table.GetOwn()
	table.isDirty = false
	table.mutex.Unlock()
	if !hasChanged {
		return nil
	}
	value, err := json.Marshal(stored)
	if err == nil {
		err = table.store.SetValue(sequenceStateName, value)
	}
	if err != nil {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		table.isDirty = true
		return fmt.Errorf("save disk sequences: %w", err)
	}
	table.own.Store(stored.Own)
	return nil
}

// AdvanceSequence raises this node's sequence number, and persists its observations of the others.
// The caller must have synchronized the tombstones of every group. After a failure the number is
// unchanged, which only delays the detection of an old disk.
func (local *Store) AdvanceSequence() {
	if local.checkIdentity() != nil {
		return
	}
	table, self := local.Sequences, local.Network.GetView().Self
	next := max(table.getHighest(self), table.GetOwn()) + 1
	if !table.hasAdvanced.Load() {
		// The wall clock also exceeds the values that only unreachable peers have seen of earlier disks.
		next = max(next, uint64(time.Now().UnixMilli()))
	}
	if err := table.save(next); err != nil {
		local.Logger.Debug("the disk sequence did not advance", "error", err)
		return
	}
	table.hasAdvanced.Store(true)
}

// getCallerSequence returns the highest sequence number of the caller's disks that this node has seen.
func (local *Store) getCallerSequence(origin peer.Origin) uint64 {
	caller, isNode := local.Network.GetView().FindNode(origin.Name)
	if !isNode {
		return 0
	}
	return local.Sequences.getHighest(caller)
}

func (table *SequenceTable) getHighest(node clustermap.NodeIndex) uint64 {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return table.highest[node]
}

// isKnownOutdated holds for disks that await their commit, once they have withdrawn their claims. Their number stays low while
// that of the former process rises, and they catch up again after the commit in any case.
func (local *Store) isKnownOutdated() bool {
	view := local.Network.GetView()
	return view.CheckIdentity() != nil && local.Sequences.getHighest(view.Self) > local.Sequences.GetOwn()
}

// CheckOwnSequence is MergeSequences for a running node, which a replacement may have stood in for. It acts once per observation,
// so that a node which cannot save a higher number still catches up.
func (local *Store) CheckOwnSequence(observedSequence uint64) (wasOutdated bool) {
	table, self := local.Sequences, local.Network.GetView().Self
	if observedSequence <= max(table.GetOwn(), table.getHighest(self)) {
		return false
	}
	if local.isKnownOutdated() {
		table.ObserveSequence(self, observedSequence)
		return false
	}
	// A running lookup or round may have counted this node. Both are void before any other call passes the test above.
	local.Groups.reset(true)
	local.OnSuperseded()
	local.MergeSequences([]wire.DiskSequence{{Node: self, Sequence: observedSequence}})
	return true
}

// MergeSequences adds a peer's observations. If they prove that this node's disks have lost writes,
// the node counts as a replacement in every group.
func (local *Store) MergeSequences(sequences []wire.DiskSequence) {
	table, self := local.Sequences, local.Network.GetView().Self
	for _, observed := range sequences {
		own, isKnown := table.GetOwn(), local.isKnownOutdated()
		if table.ObserveSequence(observed.Node, observed.Sequence); observed.Node != self || observed.Sequence <= own || isKnown {
			continue
		}
		local.Logger.Warn("the disks are empty or an old copy, so this node catches up before it counts", "diskSequence", own, "observedSequence", observed.Sequence)
		// The loss of a volume clears the number, so only a snapshot starts with a lower one. Its original may still run.
		if own > 0 && own == table.ownAtStart {
			local.Groups.replaceLoadedIdentity()
		}
		if table.hasAdvanced.Store(false); local.Groups.reset(true) {
			local.AdvanceSequence()
		}
	}
}

func (local *Store) handleCrossCheck(_ context.Context, origin peer.Origin, request *wire.CrossCheckRequest) (*wire.CrossCheckResponse, error) {
	view, table, response := local.Network.GetView(), local.Sequences, &wire.CrossCheckResponse{}
	if caller, isNode := view.FindNode(origin.Name); isNode {
		table.ObserveSequence(caller, request.DiskSequence)
		// The caller needs the answer, not the save, which AdvanceSequence repeats.
		go func() { _ = table.save(0) }()
	}
	for _, group := range request.Groups {
		if !view.IsUnchangedSince(group, origin.Epoch) {
			response.StaleGroups = append(response.StaleGroups, group)
		}
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for node, sequence := range table.highest {
		response.DiskSequences = append(response.DiskSequences, wire.DiskSequence{Node: node, Sequence: sequence})
	}
	return response, nil
}
