package pinstore

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/pin"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Release 0.4.0 keeps a region's pins on that region's three candidates only. Its coordinator reserves a version, and
// sends the entry with wire.Pin or wire.Release. Its candidates push their entries to each other with wire.ShareDemand.
// Until the upgrade is finalized, a node does its part of that protocol, and stores the entries of its region where
// release 0.4.0 finds them after a rollback.

// SaveBeforeFinalization is SaveRecords while a coordinator of release 0.4.0 may count an answer as a stored entry.
func (store *Store) SaveBeforeFinalization(ctx context.Context) error {
	if store.CheckFinalized() == nil {
		return nil
	}
	return store.Local.RunUnlessStalled(func() error { return store.SaveRecords(ctx) })
}

// storeRegionalPins merges and saves the pins of a coordinator of release 0.4.0.
func (store *Store) storeRegionalPins(ctx context.Context, request *wire.PinRequest) []error {
	entry := pin.Entry{Version: request.Version, UntilUnixMillis: time.Now().UnixMilli() + request.DurationMillis}
	records := make([]pin.Record, len(request.IDs))
	for index, id := range request.IDs {
		records[index] = store.newRecord(id, []int{store.region}, entry, time.Now())
	}
	return store.storeRequests(ctx, records)
}

// PushBeforeFinalization sends this region's entries to its candidates, because those of release 0.4.0 pull none.
// It does not wait. Each repair round repeats it.
func (store *Store) PushBeforeFinalization(view peer.View) {
	if store.CheckFinalized() == nil {
		return
	}
	groupsByNode := map[clustermap.NodeIndex][]uint32{}
	for _, group := range view.GetNodeGroups(view.Self) {
		for slot := range view.GetResponsiveSlots(group, view.GetRegionCandidates(group, store.region)).All() {
			node := view.GetNode(group, slot)
			groupsByNode[node] = append(groupsByNode[node], group)
		}
	}
	delete(groupsByNode, view.Self)
	for _, node := range slices.Sorted(maps.Keys(groupsByNode)) {
		if data := store.encodeRegionalList(groupsByNode[node]); data != nil {
			options := peer.Options{Class: rpc.ClassBulk, Timeout: callTimeout}
			peer.Notify(view, node, wire.ShareDemand, &wire.DemandRequest{Pins: data}, options)
		}
	}
}

// EncodeRegionalEntries returns this region's entries of ids, in the format that both releases accept in wire.ShareDemand.
func (store *Store) EncodeRegionalEntries(ids []videoid.ID) []byte {
	keys := make([]pin.Key, len(ids))
	for index, id := range ids {
		keys[index] = pin.GetKey(id)
	}
	return pin.EncodeRegionalList(store.listRecords(keys).Records, store.region)
}

// encodeRegionalList leaves out the evictable records, which could displace pins in the smaller table of release 0.4.0.
func (store *Store) encodeRegionalList(groups []uint32) []byte {
	var records []pin.Record
	now := time.Now()
	store.mutex.Lock()
	for record := range store.table.IterateRecords(groups...) {
		if !record.IsEvictable(now) {
			records = append(records, record)
		}
	}
	store.mutex.Unlock()
	return pin.EncodeRegionalList(records, store.region)
}

func (store *Store) handleReserveVersion(_ context.Context, _ peer.Origin, request *wire.PinVersionRequest) (*wire.PinVersionResponse, error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	highestVersion := store.table.GetVersionFloor()
	for _, group := range store.table.ListGroups() { // The request names no group.
		for _, hash := range request.Keys {
			highestVersion = max(highestVersion, store.table.GetRecord(pin.Key{Hash: hash, Group: group}).GetHighestVersion())
		}
	}
	store.table.RaiseVersionFloor(request.Version)
	return &wire.PinVersionResponse{PreviousVersion: highestVersion}, nil
}
