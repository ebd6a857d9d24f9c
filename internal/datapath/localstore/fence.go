package localstore

import (
	"fmt"
	"slices"
	"sync"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// dropFence keeps the guard of a drop atomic with map updates, although the drop's I/O holds no map lock.
//
// A drop registers here while its guard holds that lock. Work under a newer slot list starts after that
// list is installed, so it finds the drop either registered or finished. While it is registered, this node
// reports nothing about the group's records, as if it had not installed the map yet.
type dropFence struct {
	mutex sync.Mutex
	// epochs has, per group, the map epoch of each drop in progress.
	epochs map[uint32][]clustermap.Epoch
}

// beginDrop must be called within Network.WithView. The caller calls endDrop once the store has returned.
func (fence *dropFence) beginDrop(view peer.View, keys []blobstore.Key) (endDrop func()) {
	fence.mutex.Lock()
	defer fence.mutex.Unlock()
	for _, key := range keys {
		fence.epochs[key.ID.GetGroup()] = append(fence.epochs[key.ID.GetGroup()], view.Epoch)
	}
	return func() {
		fence.mutex.Lock()
		defer fence.mutex.Unlock()
		for _, key := range keys {
			epochs := fence.epochs[key.ID.GetGroup()]
			index := slices.Index(epochs, view.Epoch)
			if fence.epochs[key.ID.GetGroup()] = slices.Delete(epochs, index, index+1); len(epochs) == 1 {
				delete(fence.epochs, key.ID.GetGroup())
			}
		}
	}
}

// checkGroup fails while a drop is in progress whose guard saw an older slot list of the group than view has.
// It must precede the lookup or the write whose result is reported.
func (fence *dropFence) checkGroup(view peer.View, group uint32) error {
	fence.mutex.Lock()
	defer fence.mutex.Unlock()
	for _, epoch := range fence.epochs[group] {
		if !view.IsUnchangedSince(group, epoch) {
			return fmt.Errorf("a drop is in progress: group=%d dropEpoch=%d: %w", group, epoch, wire.ErrNotReady)
		}
	}
	return nil
}

func (local *Store) checkDropFence(group uint32) error {
	return local.drops.checkGroup(local.Network.GetView(), group)
}

// listGroups returns the groups for which checkGroup fails.
func (fence *dropFence) listGroups(view peer.View) (groups []uint32) {
	fence.mutex.Lock()
	defer fence.mutex.Unlock()
	for group, epochs := range fence.epochs {
		if !view.IsUnchangedSince(group, slices.Min(epochs)) {
			groups = append(groups, group)
		}
	}
	return groups
}
