package localstore

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

func TestConfirmationCoversOnlyLateVolumesThatHaveJoined(t *testing.T) {
	for value, expected := range map[string]bool{"\x01": false, blobstore.JoinedCopyValue: true} {
		for _, isFirstVolumeCopy := range []bool{false, true} {
			blobs, current := memorystore.New(memorystore.Options{}), placementtest.CreateMap(t, 3, 3)
			markAllReady(openStore(t, blobs, current))
			if isFirstVolumeCopy {
				storetest.ExpectError(t, MarkCopied(blobs), nil)
			}
			storetest.ExpectError(t, blobs.SetValue(blobstore.IncompleteValueName, []byte(value)), nil)
			local := openStore(t, blobs, current)
			wasSynced := local.Groups.IsSynced(0)
			_, err := local.HandleConfirmCopy(t.Context(), peer.Origin{}, nil)
			if isSynced := local.Groups.IsSynced(0); err != nil || wasSynced || isSynced != expected {
				t.Errorf("value=%q isFirstVolumeCopy=%t: wasSynced=%t isSynced=%t expected=%t err=%v",
					value, isFirstVolumeCopy, wasSynced, isSynced, expected, err)
			}
		}
	}
}

func TestCopyDiscountsOnlyVolumeThatWasRebuiltBeforeIt(t *testing.T) {
	for name, expected := range map[string]bool{"rebuilt": true, "not rebuilt": false, "failed after the copy": false} {
		blobs, current := memorystore.New(memorystore.Options{}), placementtest.CreateMap(t, 3, 3)
		storetest.ExpectError(t, MarkNew(blobs), nil)
		storetest.PutRecords(t, blobs, storetest.NewRecord(0, blobstore.KindReplica, 10))
		if name != "failed after the copy" {
			blobs.FailVolume(0)
		}
		if local := openStore(t, blobs, current); name == "rebuilt" {
			local.Groups.StartObservation(local.Network.GetView()).MarkComplete(current.GetNodeGroups(0))
		}
		storetest.ExpectError(t, MarkCopied(blobs), nil)
		blobs.FailVolume(0)
		if actual := openStore(t, blobs, current).Groups.areFailedVolumesRebuilt(0); actual != expected {
			t.Errorf("%s: actual=%t expected=%t", name, actual, expected)
		}
	}
}
