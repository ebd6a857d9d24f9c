package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/pin"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/tiering/pinstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func simulateUnfinalizedUpgrade(t *testing.T, scenario func(*cluster)) {
	t.Helper()
	t.Parallel()
	settings := getScenarioSettings()
	settings.halfLife, settings.formatVersion = pinTestHalfLife, clustermap.FormatVersion1
	runSimulation(t, settings, scenario)
}

// createRegionallyPinnedVideo sends the calls with which a coordinator of release 0.4.0 pins a video in region 0.
func (cluster *cluster) createRegionallyPinnedVideo() *video {
	subject := cluster.createHotVideo()
	view := cluster.getProcess(cluster.getSpareNode(0)).dataPath.Network.GetView()
	request := &wire.PinRequest{IDs: []videoid.ID{subject.id}, DurationMillis: time.Hour.Milliseconds(), Version: time.Now().UnixNano()}
	for _, primary := range cluster.getHolders(0, 1) {
		response, err := peer.Call(cluster.ctx, view, primary.index, wire.Pin, request, peer.Options{Timeout: time.Minute})
		cluster.requireSuccess(err)
		cluster.requireSuccess(response.Statuses[0].GetError())
	}
	return subject
}

// loadPinRecords returns the records in a stored value of the holder of slot.
func (cluster *cluster) loadPinRecords(slot int, valueName string) []pin.Record {
	data, err := cluster.getDisk(cluster.getHolder(slot)).GetValue(valueName)
	cluster.requireSuccess(err)
	list, err := pin.DecodeList(data, 0)
	cluster.requireSuccess(err)
	return list.Records
}

// loadPinEntry returns the entry of region 0 that loadPinRecords has for a video.
func (cluster *cluster) loadPinEntry(slot int, valueName string, subject *video) pin.Entry {
	for _, record := range cluster.loadPinRecords(slot, valueName) {
		if record.Key == pin.GetKey(subject.id) {
			return record.Regions[0]
		}
	}
	return pin.Entry{}
}

func TestPromoteAndDemoteWaitForFinalization(t *testing.T) {
	simulateUnfinalizedUpgrade(t, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
		for _, err := range []error{cluster.pinVideo(gateway, subject, time.Hour, 0), cluster.demoteVideo(gateway, subject)} {
			if !errors.Is(err, pinstore.ErrNotFinalized) {
				t.Errorf("err=%v, expected ErrNotFinalized", err)
			}
		}
		cluster.requireSuccess(cluster.getProcess(gateway).dataPath.Demoter.Release(cluster.ctx, subject.id))
		cluster.finalizeUpgrade()
		time.Sleep(3 * controllerInterval)
		cluster.requireSuccess(cluster.pinVideo(gateway, subject, time.Hour, 0))
		cluster.requireSuccess(cluster.demoteVideo(gateway, subject))
	})
}

func TestRegionalPinIsStoredForRollbackUntilFinalization(t *testing.T) {
	simulateUnfinalizedUpgrade(t, func(cluster *cluster) {
		const lastLevelName = blobstore.PinLevelValuePrefix + "2"
		requireStored := func(subject *video, slot int, expectedName string) {
			for _, name := range []string{blobstore.PinsValueName, lastLevelName} {
				if entry := cluster.loadPinEntry(slot, name, subject); entry.IsActive(time.Now()) != (name == expectedName) {
					t.Errorf("slot=%d name=%s entry=%v, expected the pin only in %s", slot, name, entry, expectedName)
				}
			}
		}
		// Slot 2 stands for a candidate of release 0.4.0, which pulls nothing.
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.PullPins) })
		subject := cluster.createRegionallyPinnedVideo()
		requireStored(subject, 1, blobstore.PinsValueName)
		time.Sleep(pinTestReleaseTime)
		requireStored(subject, 2, blobstore.PinsValueName)

		cluster.setInterceptor(nil)
		cluster.crashNodes(cluster.listNodes()...)
		cluster.startNodes(cluster.listNodes()...)
		time.Sleep(10 * time.Second)
		cluster.finalizeUpgrade()
		time.Sleep(pinTestReleaseTime)
		for slot := range 9 {
			requireStored(subject, slot, lastLevelName)
		}
		cluster.wipeNodes(cluster.getHolders(0, 1, 2)...)
		cluster.restoreNodes()
		time.Sleep(pinTestReleaseTime)
		cluster.requirePinOnCandidates(t, subject)
	})
}

// A coordinator of release 0.4.0 ends a pin only through its release.
func TestRegionalDemotionIsStoredBeforeItsAnswer(t *testing.T) {
	simulateUnfinalizedUpgrade(t, func(cluster *cluster) {
		subject, holder := cluster.createRegionallyPinnedVideo(), cluster.getHolder(0)
		view, options := cluster.getProcess(cluster.getSpareNode(0)).dataPath.Network.GetView(), peer.Options{Timeout: time.Minute}
		reservation := &wire.PinVersionRequest{Keys: []uint64{subject.id.GetHash()}, Version: 2}
		reserved, err := peer.Call(cluster.ctx, view, holder.index, wire.ReservePinVersion, reservation, options)
		cluster.requireSuccess(err)
		verified := wire.VerifiedFragments{ID: subject.id, PinVersion: reserved.PreviousVersion + 1}
		release := &wire.ReleaseRequest{Verified: []wire.VerifiedFragments{verified}, ResetsHeat: true}
		cluster.getProcess(holder).refusesValues.Store(true)
		if _, err := peer.Call(cluster.ctx, view, holder.index, wire.Release, release, options); err == nil {
			t.Error("the holder has confirmed a demotion that it cannot save")
		}
		cluster.getProcess(holder).refusesValues.Store(false)
		_, err = peer.Call(cluster.ctx, view, holder.index, wire.Release, release, options)
		cluster.requireSuccess(err)
		if entry := cluster.loadPinEntry(0, blobstore.PinsValueName, subject); !entry.IsDemotion() {
			t.Errorf("storedEntry=%v, expected a demotion", entry)
		}
		time.Sleep(pinTestReleaseTime)
		cluster.requireSuccess(cluster.checkNotPinned(subject))
	})
}
