package localstore

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

const (
	groupStateName    = "groups"
	groupStateVersion = 1
)

// SlotState is what a node knows about its records for one slot. It starts again from the zero
// flags whenever the node gets another slot in the group, or its store loses an unknown set of records.
type SlotState struct {
	Slot int `json:"slot"`
	// IsSynced means that the node has every tombstone that was ever acknowledged from this slot,
	// so that its answer counts toward another node's quorum.
	IsSynced bool `json:"is_synced"`
	// WasSyncedWhenCopied is the IsSynced of the disks that this node's are a copy of, until it has caught up.
	WasSyncedWhenCopied bool `json:"was_synced_when_copied,omitempty"`
	// LacksVideos means that the node has become synced, and has not compared its videos with the other candidates' since.
	LacksVideos bool `json:"lacks_videos,omitempty"`
	// IsClean means that the node has no record left from another slot of the group.
	IsClean bool `json:"is_clean"`
	// MoveVersion is the group's version while the slot is moving to this node, and otherwise zero.
	MoveVersion clustermap.Epoch `json:"move_version,omitempty"`
}

// storedGroups is the JSON value that the store keeps under groupStateName.
type storedGroups struct {
	Version int                  `json:"version"`
	Slots   map[uint32]SlotState `json:"slots"`
	// SyncedFormerGroups lists the groups whose slot is moving away from this node, and was synced here.
	SyncedFormerGroups []uint32 `json:"synced_former_groups,omitempty"`
	// LossGroups lists, ascending, the groups of which the node may have lost records that it has not yet accounted for.
	LossGroups []uint32 `json:"loss_groups,omitempty"`
	// IsReplaced means that the node may also have lost records of groups that only a newer map than its own assigns to it.
	IsReplaced bool `json:"is_replaced,omitempty"`
	// WasIntactWhenCopied means that the disks are a copy of ones that had accounted for every loss, and have lost no volume since.
	WasIntactWhenCopied bool `json:"was_intact_when_copied,omitempty"`
	// UnregisteredDiskID is set while the other fields describe a new node, which only its registration can confirm.
	UnregisteredDiskID uint64 `json:"unregistered_disk_id,omitempty"`
	// ReplacedDiskID is set instead if the disks were empty under a map that awaited no registration. A newer map may await one.
	ReplacedDiskID uint64 `json:"replaced_disk_id,omitempty"`
	legacyGroups
}

// GroupTable holds the persistent SlotState of each slot, and which groups this process may serve.
type GroupTable struct {
	store blobstore.Store
	drops *dropFence
	// network has the identity, from the moment that the table accounts for it.
	network         *peer.Network
	isIdentitySaved atomic.Bool
	ready           atomic.Pointer[map[uint32]struct{}] // Replaced, never modified.
	// continued has the groups that the node served under the previous map too, whether or not they are still ready.
	continued atomic.Pointer[map[uint32]struct{}]
	// pulledAsCandidate has the groups that have become ready while the node was a current or a previous candidate, as it has been since.
	pulledAsCandidate atomic.Pointer[map[uint32]struct{}]
	// onIncomplete fires when ListIncompleteGroups may have gained a group.
	onIncomplete wait.Trigger

	mutex        sync.Mutex
	stored       storedGroups
	identity     clustermap.DiskIdentity
	epoch        clustermap.Epoch // Of the last call of FollowMap.
	replacedAt   clustermap.Epoch // Of the replacement's commit, if this process has seen it. No conclusion under an older map counts.
	groups       []uint32         // Those in which the node is a current or a previous holder, ascending.
	lossCount    uint64           // Counts calls of recordLossLocked, to reject comparisons that started before one.
	saveErr      error            // Of the last save. Unless it is nil, the store has an earlier value of stored.
	isRemoved    bool             // The node is no longer told of deletions, so no group is ready again.
	isJoining    bool             // As in clustermap.Node. No group becomes ready meanwhile.
	generation   uint64           // Counts resets, to reject conclusions drawn before one.
	uncleanCount uint64           // Counts calls of markUnclean, to reject scans that started before one.
}

// MarkNew records that store belongs to a node that has never held a record, so that a new cluster
// starts without waiting for all of its nodes. The SequenceTable of any peer can refute the claim.
func MarkNew(store blobstore.Store) error {
	if err := saveGroups(store, storedGroups{Version: groupStateVersion}); err != nil {
		return err
	}
	return replaceIdentity(store, encodeIdentity(drawIdentity(clustermap.OriginFirst)))
}

// MarkUnsynced records that store may have lost writes, so that its node catches up before it counts. It keeps the identity.
func MarkUnsynced(store blobstore.Store) error {
	value, err := store.GetValue(groupStateName)
	if err == nil && value != nil {
		err = clearValuesIfFull(store, store.SetValue(groupStateName, nil))
	}
	if err != nil {
		return fmt.Errorf("clear group state: %w", err)
	}
	return nil
}

// MarkCopied records that store is a copy of unknown age. It gets a new identity. After its commit, the node counts once it has
// caught up, or once an operator has confirmed that the copy is current.
func MarkCopied(store blobstore.Store) error {
	stored, err := loadGroups(store)
	if err != nil {
		return err
	}
	if stored.IsReplaced && len(stored.Slots)+len(stored.SyncedFormerGroups) == 0 || stored.UnregisteredDiskID != 0 {
		return MarkReplaced(store)
	}
	wasIntact := stored.WasIntactWhenCopied || len(stored.LossGroups) == 0
	for group, state := range stored.Slots {
		wasSynced := state.IsSynced || state.WasSyncedWhenCopied
		wasIntact = wasIntact && (wasSynced || state.MoveVersion != 0) // Releases up to 0.3.0 store no LossGroups.
		lacksVideos := state.LacksVideos || state.IsSynced && stored.hasLoss(group)
		stored.Slots[group] = SlotState{Slot: state.Slot, WasSyncedWhenCopied: wasSynced, LacksVideos: lacksVideos, MoveVersion: state.MoveVersion}
	}
	copied := storedGroups{
		Version: groupStateVersion, Slots: stored.Slots, IsReplaced: true, WasIntactWhenCopied: wasIntact,
	}
	if err := clearValuesIfFull(store, saveGroups(store, copied)); err != nil {
		return err
	}
	return replaceIdentity(store, encodeIdentity(drawIdentity(clustermap.OriginReplacement)))
}

// clearValuesIfFull withdraws every claim of store, and the values of names, if saveErr shows that there is no space to withdraw only some.
func clearValuesIfFull(store blobstore.Store, saveErr error, names ...string) error {
	if errors.Is(saveErr, blobstore.ErrFull) {
		return store.ClearValues(names...)
	}
	return saveErr
}

func loadGroups(store blobstore.Store) (storedGroups, error) {
	value, err := store.GetValue(groupStateName)
	stored := storedGroups{Version: groupStateVersion, IsReplaced: value == nil}
	if err == nil && value != nil {
		err = json.Unmarshal(value, &stored)
	}
	if err != nil {
		return stored, fmt.Errorf("load group state: %w", err)
	}
	if stored.Version != groupStateVersion {
		return stored, fmt.Errorf("load group state: formatVersion=%d expectedFormatVersion=%d", stored.Version, groupStateVersion)
	}
	stored.migrate()
	return stored, nil
}

func saveGroups(store blobstore.Store, stored storedGroups) error {
	stored.TracksLosses = true
	value, err := json.Marshal(stored)
	if err == nil {
		err = store.SetValue(groupStateName, value)
	}
	if err != nil {
		return fmt.Errorf("save group state: %w", err)
	}
	return nil
}

func openGroupTable(store blobstore.Store, drops *dropFence, network *peer.Network) (*GroupTable, error) {
	stored, err := loadGroups(store)
	if err != nil {
		return nil, err
	}
	view := network.GetView()
	table := &GroupTable{store: store, drops: drops, network: network, stored: stored, onIncomplete: wait.NewTrigger()}
	if err := table.loadIdentity(&view.Nodes[view.Self]); err != nil {
		return nil, err
	}
	table.stopServing()
	table.FollowMap(view)
	table.recordLostVolume()
	return table, nil
}

// FollowMap updates the table for a new map.
func (table *GroupTable) FollowMap(view peer.View) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	previousIdentity := table.identity
	hasRegistered := table.followRegistrationLocked(view)
	isReplacementCommitted := table.followIdentityLocked(view)
	slots := map[uint32]SlotState{}
	var syncedFormerGroups []uint32
	ready, continued := maps.Clone(*table.ready.Load()), map[uint32]struct{}{}
	groups := slices.Compact(slices.Sorted(slices.Values(view.GetNodeGroups(view.Self))))
	for _, group := range groups {
		// A node that stays a holder has followed the group's deletions throughout, so it goes on serving its records.
		if _, wasHolder := slices.BinarySearch(table.groups, group); wasHolder && table.IsServing(group) {
			continued[group] = struct{}{}
		}
		slot, isHolder := view.FindSlot(group, view.Self)
		if !isHolder {
			if table.isSyncedLocked(group) && !isReplacementCommitted {
				syncedFormerGroups = append(syncedFormerGroups, group)
			}
			continue
		}
		state, isKnown := table.stored.Slots[group]
		if !isKnown || state.Slot != slot {
			isFirstHolder := !table.stored.IsReplaced && view.Groups[group].GetUnmovedSlots().Has(slot)
			state = SlotState{Slot: slot, IsSynced: isFirstHolder, IsClean: isFirstHolder}
			delete(ready, group)
		}
		if view.Groups[group].Slots[slot].Previous == clustermap.NoNode {
			state.MoveVersion = 0
		} else if version := view.Groups[group].Version; version != state.MoveVersion {
			// Under a map that this node never installed, another node may have held the slot and acknowledged tombstones
			// for it.
			state.IsSynced, state.WasSyncedWhenCopied, state.MoveVersion = false, false, version
			delete(ready, group)
		}
		if isReplacementCommitted {
			state.IsSynced = false
			delete(ready, group)
		}
		slots[group] = state
	}
	if table.isRemoved = view.Nodes[view.Self].State == clustermap.StateRemoved; table.isRemoved {
		clear(ready)
		clear(continued)
	}
	table.continued.Store(&continued)
	table.ready.Store(&ready)
	pulledAsCandidate := maps.Clone(*table.pulledAsCandidate.Load())
	maps.DeleteFunc(pulledAsCandidate, func(group uint32, _ struct{}) bool { return !view.IsCandidate(group, view.Self) })
	table.pulledAsCandidate.Store(&pulledAsCandidate)
	table.epoch, table.groups = view.Epoch, groups
	if isReplacementCommitted {
		table.replacedAt = table.identity.CommittedAt
		table.stored.LossGroups, table.stored.ReplacedDiskID = groups, 0
	}
	lossGroups := slices.DeleteFunc(slices.Clone(groups), func(group uint32) bool { return !table.stored.IsReplaced && !table.stored.hasLoss(group) })
	if !maps.Equal(slots, table.stored.Slots) || !slices.Equal(syncedFormerGroups, table.stored.SyncedFormerGroups) ||
		!slices.Equal(lossGroups, table.stored.LossGroups) || hasRegistered || table.identity != previousIdentity || !table.isIdentitySaved.Load() {
		table.stored.Slots, table.stored.SyncedFormerGroups, table.stored.LossGroups = slots, syncedFormerGroups, lossGroups
		table.onIncomplete.Fire()
		table.saveLocked()
	}
	table.network.SetIdentity(table.identity)
}

// IsSynced reports whether this node, as the current or the previous holder of a slot, has lost no
// tombstone of the group, so that its answer counts toward another node's quorum.
func (table *GroupTable) IsSynced(group uint32) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.network.GetView().CheckIdentity() != nil {
		return false
	}
	if _, hasSlot := table.stored.Slots[group]; (!hasSlot || !table.IsReady(group)) && table.areClaimsSuspendedLocked() {
		return false
	}
	return table.isSyncedLocked(group)
}

func (table *GroupTable) isSyncedLocked(group uint32) bool {
	_, isSyncedFormerGroup := slices.BinarySearch(table.stored.SyncedFormerGroups, group)
	return isSyncedFormerGroup || table.stored.Slots[group].IsSynced
}

// saveLocked persists the table, and reports whether it succeeded. retrySave repeats a failed save. The earlier value is
// safe meanwhile, because the evidence against one of its claims is kept until the save has succeeded.
func (table *GroupTable) saveLocked() (isSaved bool) {
	if table.saveErr = saveGroups(table.store, table.stored); table.saveErr == nil {
		table.saveErr = table.saveIdentityLocked()
	}
	return table.saveErr == nil
}

// HasUnsavedState reports whether a restart would load an earlier table. No move to this node may end meanwhile, because the
// slot would then have no synced holder.
func (table *GroupTable) HasUnsavedState() bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return table.saveErr != nil
}

func (table *GroupTable) retrySave() error {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.saveErr != nil && table.saveLocked() {
		table.recordLostVolumeLocked()
		table.releaseLateVolumes()
	}
	return table.saveErr
}

// replaceSlots persists the states if they changed.
func (table *GroupTable) replaceSlots(slots map[uint32]SlotState) {
	if !maps.Equal(slots, table.stored.Slots) {
		table.stored.Slots = slots
		table.saveLocked()
	}
}

// reset makes every group unsynced. isReplaced tells that the node's map may be as old as its disks.
func (table *GroupTable) reset(isReplaced bool) (isSaved bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.generation++
	table.stored.SyncedFormerGroups = nil
	table.stored.IsReplaced = table.stored.IsReplaced || isReplaced || table.stored.UnregisteredDiskID != 0
	table.stored.UnregisteredDiskID, table.stored.ReplacedDiskID = 0, 0
	slots := map[uint32]SlotState{}
	for group, state := range table.stored.Slots {
		slots[group] = SlotState{Slot: state.Slot, MoveVersion: state.MoveVersion}
	}
	table.stopServing()
	table.recordLossLocked()
	table.stored.Slots = slots
	return table.saveLocked()
}

// IsUnconfirmedCopy reports whether confirmCopy would make a slot count.
func (table *GroupTable) IsUnconfirmedCopy() bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	hasJoinedCopy := table.hasJoinedCopy()
	for group, state := range table.stored.Slots {
		if state.WasSyncedWhenCopied || hasJoinedCopy && state.IsSynced && !table.IsReady(group) {
			return true
		}
	}
	return false
}

// confirmCopy undoes MarkCopied, and accepts the copied volumes that have joined late. It has no effect once a peer has
// proved the copy old, which resets the table.
func (table *GroupTable) confirmCopy() {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	slots := maps.Clone(table.stored.Slots)
	table.stored.LossGroups = slices.DeleteFunc(table.stored.LossGroups, func(group uint32) bool { return slots[group].WasSyncedWhenCopied })
	for group, state := range slots {
		table.stored.IsReplaced = table.stored.IsReplaced && !state.WasSyncedWhenCopied
		state.IsSynced, state.WasSyncedWhenCopied = state.IsSynced || state.WasSyncedWhenCopied, false
		slots[group] = state
	}
	table.replaceSlots(slots)
	if table.hasJoinedCopy() {
		table.saveAndRemoveValue(blobstore.IncompleteValueName)
	}
}

// markUnclean makes the handoff scan a group again.
func (table *GroupTable) markUnclean(group uint32) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.uncleanCount++
	if state := table.stored.Slots[group]; state.IsClean {
		slots := maps.Clone(table.stored.Slots)
		state.IsClean = false
		slots[group] = state
		table.replaceSlots(slots)
	}
}

// IsReady reports whether this process has synchronized the group's tombstones, and may serve it.
func (table *GroupTable) IsReady(group uint32) bool {
	_, isReady := (*table.ready.Load())[group]
	return isReady
}

// hasVisibilityRecords reports whether the node has pulled a group's visibility records, and has stored the announced ones since.
// The previous holder of a candidate slot does both too, so that a move costs reads no lookup.
func (table *GroupTable) hasVisibilityRecords(view peer.View, group uint32) bool {
	if !view.IsCandidate(group, view.Self) || !table.IsServing(group) {
		return false
	}
	_, hasPulled := (*table.pulledAsCandidate.Load())[group]
	return hasPulled
}

// IsServing reports whether the node may serve the records that it has of a group. Unless the group is also ready, it may
// lack the tombstones of other videos.
func (table *GroupTable) IsServing(group uint32) bool {
	if table.IsReady(group) {
		return true
	}
	_, isContinued := (*table.continued.Load())[group]
	return isContinued
}

// withdrawGroups stops serving groups until their next synchronization.
func (table *GroupTable) withdrawGroups(groups []uint32) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.generation++
	ready, continued := maps.Clone(*table.ready.Load()), maps.Clone(*table.continued.Load())
	for _, group := range groups {
		delete(ready, group)
		delete(continued, group)
	}
	table.ready.Store(&ready)
	table.continued.Store(&continued)
}

func (table *GroupTable) stopServing() {
	table.ready.Store(&map[uint32]struct{}{})
	table.continued.Store(&map[uint32]struct{}{})
	table.pulledAsCandidate.Store(&map[uint32]struct{}{})
}

// GetState returns the state of this node's slot in a group. Without a slot, its flags are false.
func (table *GroupTable) GetState(group uint32) SlotState {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return table.stored.Slots[group]
}

// Observation marks the start of work whose conclusion is valid only if nothing was lost meanwhile.
type Observation struct {
	table        *GroupTable
	view         peer.View
	generation   uint64
	uncleanCount uint64
	lossCount    uint64
	fencedGroups []uint32
}

// StartObservation starts an Observation under view.
func (table *GroupTable) StartObservation(view peer.View) Observation {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return Observation{
		table: table, view: view, generation: table.generation, uncleanCount: table.uncleanCount, lossCount: table.lossCount,
		fencedGroups: table.drops.listGroups(view),
	}
}

// MarkReady records that this node has pulled the groups' tombstones from a quorum of candidates.
func (observation Observation) MarkReady(groups []uint32) {
	observation.updateGroups(groups, true, func(_ uint32, state *SlotState) {
		state.IsSynced, state.WasSyncedWhenCopied, state.LacksVideos = true, false, state.LacksVideos || !state.IsSynced
	})
	observation.table.onIncomplete.Fire()
}

// MarkClean records that this node has no record left from other slots of the groups.
func (observation Observation) MarkClean(groups []uint32) {
	observation.updateGroups(groups, false, func(_ uint32, state *SlotState) {
		state.IsClean = state.IsClean || observation.uncleanCount == observation.table.uncleanCount
	})
}

func (observation Observation) updateGroups(groups []uint32, isReady bool, change func(group uint32, state *SlotState)) {
	table := observation.table
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if len(groups) == 0 || table.isRemoved || table.isJoining || table.generation != observation.generation ||
		observation.view.Epoch < table.replacedAt {
		return
	}
	slots, ready := maps.Clone(table.stored.Slots), maps.Clone(*table.ready.Load())
	pulledAsCandidate, self := maps.Clone(*table.pulledAsCandidate.Load()), observation.view.Self
	lossGroupCount := len(table.stored.LossGroups)
	for _, group := range groups {
		if slices.Contains(observation.fencedGroups, group) {
			continue
		}
		if state, isHolder := slots[group]; isHolder {
			if observation.view.GetNode(group, state.Slot) != observation.view.Self || observation.view.Epoch < state.MoveVersion {
				continue
			}
			change(group, &state)
			slots[group] = state
		}
		if isReady {
			ready[group] = struct{}{}
		}
		if isReady && observation.view.IsCandidate(group, self) && table.network.GetView().IsCandidate(group, self) {
			pulledAsCandidate[group] = struct{}{}
		}
	}
	table.pulledAsCandidate.Store(&pulledAsCandidate)
	table.ready.Store(&ready)
	if !maps.Equal(slots, table.stored.Slots) || len(table.stored.LossGroups) != lossGroupCount {
		table.stored.Slots = slots
		table.saveLocked()
	}
	table.releaseLateVolumes()
}
