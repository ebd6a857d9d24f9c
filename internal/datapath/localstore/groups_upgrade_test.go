package localstore

import (
	"fmt"
	"testing"

	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

func TestUpgradeDuringMoveLeavesSlotIncomplete(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 4)
	network := peer.NewNetwork(t.Context(), clusterMap.Groups[0].Slots[0].Node, staticMapSource{current: clusterMap}, nil)
	for _, testCase := range []struct {
		moveVersion                      int
		tracksLosses, isExpectedComplete bool
	}{
		{moveVersion: 1},
		{moveVersion: 0, isExpectedComplete: true},
		{moveVersion: 1, tracksLosses: true, isExpectedComplete: true},
	} {
		store := memorystore.New(memorystore.Options{})
		value := fmt.Appendf(nil, `{"version":1,"is_original":true,"tracks_losses":%t,"slots":{"0":{"slot":0,"is_synced":true,"move_version":%d}}}`,
			testCase.tracksLosses, testCase.moveVersion)
		if err := store.SetValue(groupStateName, value); err != nil {
			t.Fatal(err)
		}
		table, err := openGroupTable(store, nil, network)
		if err != nil {
			t.Fatal(err)
		}
		if isComplete := table.isComplete(0); isComplete != testCase.isExpectedComplete {
			t.Errorf("%+v: isComplete=%t", testCase, isComplete)
		}
	}
}
