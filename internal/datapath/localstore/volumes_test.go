package localstore

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

func TestNodeWithLateVolumeCountsOnlyWhereItHasCaughtUp(t *testing.T) {
	const formerGroup = 2
	table := &GroupTable{store: memorystore.New(memorystore.Options{}), stored: storedGroups{
		Slots: map[uint32]SlotState{0: {IsSynced: true}, 1: {IsSynced: true}}, SyncedFormerGroups: []uint32{formerGroup},
	}}
	table.network = peer.NewNetwork(t.Context(), 0, staticMapSource{current: placementtest.CreateMap(t, 3, 3)}, nil)
	if err := table.store.SetValue(blobstore.IncompleteValueName, []byte{1}); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		ready    map[uint32]struct{}
		expected [4]bool // IsSynced of each group, and isStoreIncomplete
	}{
		{map[uint32]struct{}{}, [...]bool{false, false, false, true}},
		{map[uint32]struct{}{0: {}, formerGroup: {}}, [...]bool{true, false, false, true}},
		{map[uint32]struct{}{0: {}, 1: {}}, [...]bool{true, true, false, false}},
	} {
		table.ready.Store(&step.ready)
		table.releaseLateVolumes()
		actual := [...]bool{table.IsSynced(0), table.IsSynced(1), table.IsSynced(formerGroup), table.isStoreIncomplete()}
		if actual != step.expected {
			t.Errorf("ready=%v: actual=%v expected=%v", step.ready, actual, step.expected)
		}
	}
}
