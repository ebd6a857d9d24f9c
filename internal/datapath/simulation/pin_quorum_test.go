package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/pin"
	"github.com/coralreel/coralreel/internal/datapath/tiering/demotion"
	"github.com/coralreel/coralreel/internal/datapath/tiering/pinstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (cluster *cluster) getPinStore(slot int) *pinstore.Store {
	return cluster.getProcess(cluster.getHolder(slot)).dataPath.Pins
}

// storePinEntry gives the holders of slots an entry for region 0, as a coordinator with any clock would write it.
func (cluster *cluster) storePinEntry(subject *video, entry pin.Entry, slots ...int) {
	record := pin.NewRecord(pin.GetKey(subject.id), []int{0}, entry, time.Now().Add(time.Hour))
	for _, slot := range slots {
		cluster.getPinStore(slot).MergeList(pin.List{Records: []pin.Record{record}})
	}
}

// newPinEntry returns a pin of one hour, from a coordinator whose clock is clockOffset ahead.
func newPinEntry(clockOffset time.Duration) pin.Entry {
	return pin.Entry{Version: time.Now().Add(clockOffset).UnixNano(), UntilUnixMillis: time.Now().Add(time.Hour).UnixMilli()}
}

// Each set of failing slots leaves one candidate fewer than the step needs.
func TestRequestWithoutQuorumMovesNoReplica(t *testing.T) {
	for name, testCase := range map[string]struct {
		method       uint8
		failingSlots []int
		expectedErr  error
	}{
		"read":  {uint8(wire.ReadPins), []int{3, 4, 5, 6, 7, 8}, pinstore.ErrNoReadQuorum},
		"write": {uint8(wire.WritePins), []int{0, 1, 2, 3}, pinstore.ErrNotDurable},
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				cold, promoted := cluster.createColdVideo(), cluster.createPromotedVideo()
				failing := cluster.getHolders(testCase.failingSlots...)
				cluster.failSteps(func(current step) bool {
					isSelected := current.method == testCase.method && slices.Contains(failing, current.process.node)
					return isSelected || isRequest(current, wire.PullPins)
				})
				if err := cluster.pinVideo(cluster.getSpareNode(0), cold, time.Hour, 0); !errors.Is(err, testCase.expectedErr) {
					cluster.fail(cold, "promotion: err=%v, expected %v", err, testCase.expectedErr)
				}
				if err := cluster.demoteVideo(cluster.getSpareNode(0), promoted); !errors.Is(err, testCase.expectedErr) {
					cluster.fail(promoted, "demotion: err=%v, expected %v", err, testCase.expectedErr)
				}
				cluster.requireReplicaCount(cold, 0)
				cluster.requireReplicaCount(promoted, 2)
			})
		})
	}
}

func TestPinIsNotAcknowledgedUnlessSaved(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		for _, holder := range cluster.getHolders(3, 4, 5, 6) {
			cluster.getProcess(holder).refusesValues.Store(true)
			defer cluster.getProcess(holder).refusesValues.Store(false)
		}
		if err := cluster.pinVideo(cluster.getSpareNode(0), subject, time.Hour, 0); !errors.Is(err, pinstore.ErrNotDurable) {
			cluster.fail(subject, "err=%v, expected ErrNotDurable", err)
		}
	})
}

func TestPinsSurviveCrashOfEveryNode(t *testing.T) {
	simulateWithHalfLife(t, pinTestHalfLife, func(cluster *cluster) {
		videos := []*video{cluster.createPromotedVideo(), cluster.createPromotedVideo()}
		cluster.crashNodes(cluster.listNodes()...)
		cluster.startNodes(cluster.listNodes()...)
		time.Sleep(pinTestReleaseTime)
		for _, subject := range videos {
			cluster.requirePinOnCandidates(t, subject)
		}
	})
}

// The replaced candidates and slot 8, which has missed the pin, would form a read quorum without it.
func TestReplacedCandidatesAreNoReadQuorumBeforeTheirPull(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, silent := cluster.createColdVideo(), cluster.getHolders(3, 4, 5, 6, 7)
		cluster.failSteps(func(current step) bool {
			return isRequest(current, wire.PullPins) || isRequest(current, wire.ReadPins, silent...)
		})
		cluster.storePinEntry(subject, newPinEntry(time.Hour), 0, 1, 2, 3, 4, 5, 6, 7)
		cluster.wipeNodes(cluster.getHolders(0, 1, 2)...)
		cluster.restoreNodes()
		time.Sleep(30 * time.Second)
		if err := cluster.pinVideo(cluster.getSpareNode(0), subject, time.Second, 0); !errors.Is(err, pinstore.ErrNoReadQuorum) {
			cluster.fail(subject, "err=%v, expected ErrNoReadQuorum", err)
		}
	})
}

// Only slot 8 still has a demotion from a clock that is ahead. The other candidates have removed its record.
func TestPinExceedsVersionOfRemovedRecord(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, absent := cluster.createHotVideo(), cluster.getHolder(8)
		cluster.failSteps(func(current step) bool {
			return isRequest(current, wire.PullPins) || isRequest(current, wire.ReadPins, absent)
		})
		entry := pin.Entry{Version: time.Now().Add(time.Hour).UnixNano()}
		cluster.storePinEntry(subject, entry, 8)
		for slot := range 8 {
			record := pin.NewRecord(pin.GetKey(subject.id), []int{0}, entry, time.Now())
			cluster.getPinStore(slot).MergeList(pin.List{Records: []pin.Record{record}})
		}
		time.Sleep(3 * time.Minute)
		if cluster.getPinStore(0).IsDemoted(subject.id) {
			t.Error("slot=0 has kept an expired record")
		}
		cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(0), subject, time.Hour, 0))
		cluster.setInterceptor(nil)
		time.Sleep(3 * time.Minute)
		cluster.requirePinOnCandidates(t, subject)
	})
}

func TestHolderThatRestartsBeforeItsReleaseReleasesReplica(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, holder := cluster.createHotVideo(), cluster.getHolder(0)
		cluster.delaySteps(2*time.Second, func(current step) bool { return isRequest(current, wire.Commit) })
		time.AfterFunc(1500*time.Millisecond, func() { cluster.crashNodes(holder) })
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
		cluster.startNodes(holder)
		cluster.requireReplicaCount(subject, 1)
		time.Sleep(3 * time.Minute)
		cluster.requireReplicaCount(subject, 0)
	})
}

func TestReleaseSkipsPinnedVideoAndWritesNoRecord(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		unpinned, pinned := cluster.createHotVideo(), cluster.createHotVideo()
		demoter := cluster.getProcess(cluster.getSpareNode(0)).dataPath.Demoter
		cluster.requireSuccess(demoter.Release(cluster.ctx, unpinned.id))
		cluster.requireReplicaCount(unpinned, 0)
		for slot := range 9 {
			if digest := cluster.getPinStore(slot).GetDigest(0); digest.Count != 0 {
				t.Errorf("slot=%d has recordCount=%d, expected 0", slot, digest.Count)
			}
		}
		cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(0), pinned, time.Hour, 1))
		if err := demoter.Release(cluster.ctx, pinned.id); !errors.Is(err, demotion.ErrPinned) {
			t.Errorf("err=%v, expected ErrPinned", err)
		}
		cluster.requireReplicaCount(pinned, 2)
		if !cluster.getPinStore(3).IsPinned(pinned.id) {
			t.Error("the release has ended the pin")
		}
	})
}

// Each step grows the table enough to write the next level, and each pin must then be found in some level.
func TestEveryLevelOfRecordsSurvivesCrash(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.PullPins) })
		var videos []*video
		for _, recordCount := range []int{1, 100, 1000, 10_000, 10_300} {
			subject := cluster.createHotVideo()
			videos = append(videos, subject)
			cluster.storePinEntry(subject, newPinEntry(0), 0)
			cluster.requireSuccess(cluster.getPinStore(0).SaveRecords(cluster.ctx))
			cluster.getPinStore(0).MergeList(newDemotionList(recordCount, time.Minute))
			cluster.requireSuccess(cluster.getPinStore(0).SaveRecords(cluster.ctx))
			expected := cluster.getPinStore(0).GetDigest(0)
			cluster.crashNodes(cluster.getHolder(0))
			cluster.startNodes(cluster.getHolder(0))
			if actual := cluster.getPinStore(0).GetDigest(0); actual != expected || int(actual.Count) != recordCount+len(videos) {
				t.Fatalf("recordCount=%d: digest=%v after the crash, expected %v", recordCount, actual, expected)
			}
		}
		cluster.storePinEntry(videos[0], newPinEntry(0), 0)
		cluster.requireSuccess(cluster.getPinStore(0).SaveRecords(cluster.ctx))
		if records := cluster.loadPinRecords(0, blobstore.PinLevelValuePrefix+"0"); len(records) > 256 ||
			!slices.Contains(records, cluster.getPinStore(0).GetRecord(pin.GetKey(videos[0].id))) {
			t.Errorf("level 0 has recordCount=%d, expected a few that include the last request", len(records))
		}
	})
}

// newDemotionList returns the records of other videos' demotions.
func newDemotionList(recordCount int, retention time.Duration) (list pin.List) {
	for index := range recordCount {
		key := pin.Key{Hash: uint64(index + 1)}
		list.Records = append(list.Records, pin.NewRecord(key, []int{1}, pin.Entry{Version: 1}, time.Now().Add(retention)))
	}
	return list
}
