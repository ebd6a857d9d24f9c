package simulation

import (
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/visibilitystore"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (cluster *cluster) getVisibilityStore(slot int) *visibilitystore.Store {
	return cluster.getProcess(cluster.getHolder(slot)).dataPath.Visibility
}

// newUnblockedRecords returns records with ballot, for videos of group 0 that no client knows.
func newUnblockedRecords(recordCount int, ballot visibility.Ballot) (records []visibility.Record) {
	signer := videotest.NewSigner()
	for index := range recordCount {
		fields := videoid.Fields{SizeBytes: 1}
		binary.LittleEndian.PutUint64(fields.Key[:], uint64(index))
		binary.BigEndian.PutUint64(fields.Key[8:], uint64(index))
		records = append(records, visibility.NewProposal(signer.Issue(fields), ballot, visibility.Value{BlockBallot: ballot}))
	}
	return records
}

func (cluster *cluster) saveVisibilityRecords(records []visibility.Record, slots ...int) {
	for _, slot := range slots {
		cluster.getVisibilityStore(slot).MergeAnnounced(records)
		cluster.requireSuccess(cluster.getVisibilityStore(slot).SaveRecords(cluster.ctx))
	}
}

func (cluster *cluster) failVisibilityPulls() {
	cluster.failSteps(func(current step) bool { return isRequest(current, wire.PullVisibility) })
}

func (cluster *cluster) requireSyncedSoon(slot int) {
	if time.Sleep(20 * time.Second); !cluster.getLocalStore(slot).Groups.IsSynced(0) {
		cluster.fail(nil, "slot=%d is not synced after its fault has ended", slot)
	}
}

// The counts make the saves write each level, also after a higher one.
func TestEveryLevelOfVisibilityRecordsSurvivesCrash(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.failVisibilityPulls()
		for index, recordCount := range []int{1, 1000, 3, 9000, 2, 300} {
			cluster.saveVisibilityRecords(newUnblockedRecords(recordCount, visibility.Ballot(index+1)), 0)
			expected := cluster.getVisibilityStore(0).GetDigest(0)
			cluster.crashNodes(cluster.getHolder(0))
			cluster.startNodes(cluster.getHolder(0))
			if actual := cluster.getVisibilityStore(0).GetDigest(0); actual != expected || !cluster.getLocalStore(0).Groups.GetState(0).IsSynced {
				cluster.fail(nil, "recordCount=%d: digest=%v after the crash, expected %v on a synced node", recordCount, actual, expected)
			}
		}
	})
}

// The store returns an older version of a file if the volumes with the current one are lost or damaged.
func TestCandidateWithOutdatedVisibilityFileCatchesUpBeforeItCounts(t *testing.T) {
	for name, testCase := range map[string]struct{ recordCount, fileIndex int }{"level 0": {1, 0}, "a part of the last level": {9000, 3}} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				holder, name := cluster.getHolder(0), blobstore.VisibilityValuePrefix+strconv.Itoa(testCase.fileIndex)
				cluster.failVisibilityPulls()
				cluster.saveVisibilityRecords(newUnblockedRecords(testCase.recordCount, 1), 0)
				outdated, err := cluster.getLocalStore(0).Blobs.GetValue(name)
				cluster.requireSuccess(err)
				cluster.saveVisibilityRecords(newUnblockedRecords(testCase.recordCount, 2), 0, 1, 3, 4, 6, 7, 8)
				expected := cluster.getVisibilityStore(0).GetDigest(0)
				cluster.requireSuccess(cluster.getLocalStore(0).SetValue(name, outdated))
				for range 2 { // The second start finds the rewritten files.
					cluster.crashNodes(holder)
					cluster.startNodes(holder)
					time.Sleep(3 * time.Second)
					if cluster.getLocalStore(0).Groups.IsSynced(0) {
						cluster.fail(nil, "the node counts, although it has lost records and has pulled none")
					}
				}
				cluster.setInterceptor(nil)
				cluster.requireSyncedSoon(0)
				if actual := cluster.getVisibilityStore(0).GetDigest(0); actual != expected {
					cluster.fail(nil, "digest=%v after the catch-up, expected %v", actual, expected)
				}
			})
		})
	}
}

func TestCandidateIsSyncedOnlyOnceItHasSavedItsVisibilityRecords(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		replaced := cluster.getHolder(0)
		cluster.saveVisibilityRecords(newUnblockedRecords(1, 1), 1, 2, 3, 4, 5, 6, 7, 8)
		cluster.failVisibilityPulls()
		cluster.wipeNodes(replaced)
		cluster.startNodes(replaced)
		time.Sleep(10 * time.Second)
		cluster.getProcess(replaced).refusesValues.Store(true)
		cluster.setInterceptor(nil)
		time.Sleep(10 * time.Second)
		if recordCount := cluster.getVisibilityStore(0).CountRecords(); recordCount != 1 || cluster.getLocalStore(0).Groups.IsSynced(0) {
			cluster.fail(nil, "recordCount=%d, expected 1 on a node that is not synced", recordCount)
		}
		cluster.getProcess(replaced).refusesValues.Store(false)
		cluster.requireSyncedSoon(0)
	})
}

func TestVoteIsNotGivenUnlessSaved(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		ids := []videoid.ID{newUnblockedRecords(1, 1)[0].ID}
		for _, holder := range cluster.getHolders(3, 4, 5, 6) {
			cluster.getProcess(holder).refusesValues.Store(true)
			defer cluster.getProcess(holder).refusesValues.Store(false)
		}
		outcome := cluster.getProcess(cluster.getSpareNode(0)).dataPath.ChangeVisibility(cluster.ctx, ids, visibility.Change{Operation: visibility.Unblock})[0]
		if !errors.Is(outcome.Err, visibilitystore.ErrNotDurable) || !errors.Is(outcome.Err, wire.ErrDiskFull) {
			cluster.fail(nil, "err=%v, expected ErrNotDurable because of full disks", outcome.Err)
		}
	})
}

// A node of each region starts a change of the same videos at once, so most ballots are refused.
func TestConcurrentBatchesForTheSameVideosSucceed(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		var ids []videoid.ID
		for _, record := range newUnblockedRecords(20, 1) {
			ids = append(ids, record.ID)
		}
		cluster.requireSuccess(checkConcurrently(cluster.getHolders(0, 3, 6), func(gateway *node) (err error) {
			for _, outcome := range cluster.getProcess(gateway).dataPath.ChangeVisibility(cluster.ctx, ids, visibility.Change{Operation: visibility.Unblock}) {
				err = errors.Join(err, outcome.Err)
			}
			return err
		}))
	})
}

func TestRecordIsRemovedOnceEveryCandidateHasItsTombstone(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, slots := cluster.createHotVideo(), []int{0, 1, 2, 3, 4, 5, 6, 7, 8}
		cluster.saveVisibilityRecords([]visibility.Record{visibility.NewProposal(subject.id, 1, visibility.Value{})}, slots...)
		hasRecord := func(slot int) bool { return cluster.getVisibilityStore(slot).CountRecords() > 0 }
		absent := cluster.getHolder(8)
		cluster.failSteps(func(current step) bool { return current.process.node == absent && isRequest(current, wire.Inspect) })
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(0), subject))
		time.Sleep(40 * time.Second)
		if !hasRecord(0) {
			cluster.fail(subject, "the record is removed, although one candidate has not confirmed the tombstone")
		}
		cluster.setInterceptor(nil)
		time.Sleep(70 * time.Second)
		if slices.ContainsFunc(slots, hasRecord) {
			cluster.fail(subject, "a candidate still has the record of a purged video")
		}
	})
}

func TestFullTableRefusesOnlyFurtherVideos(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.waitUntilReady() // A candidate whose first pull fails refuses every vote.
		cluster.failVisibilityPulls()
		records := newUnblockedRecords(visibilitystore.MaxRecordCount+1, 1)
		known, further := records[1], records[0]
		cluster.getVisibilityStore(0).MergeAnnounced(records[1:])
		known.PromisedBallot++
		view, request := cluster.getProcess(cluster.getSpareNode(0)).dataPath.Network.GetView(), &wire.VisibilityRecords{Records: []visibility.Record{known, further}}
		response, err := peer.Call(cluster.ctx, view, cluster.getHolder(0).index, wire.PrepareVisibility, request, peer.Options{Timeout: time.Minute})
		cluster.requireSuccess(err)
		if response.Votes[0].Status != wire.StatusOK || response.Votes[1].Status != wire.StatusTooManyRecords {
			cluster.fail(nil, "votes=%+v, expected a refusal of only the second video", response.Votes)
		}
		if cluster.getVisibilityStore(0).MergeAnnounced(records[:1]); cluster.getVisibilityStore(0).CountRecords() != len(records) {
			cluster.fail(nil, "the full table has declined a merge")
		}
	})
}

// A response has at most 8,192 records.
func TestReplacedCandidatePullsEveryPageOfVisibilityRecords(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.saveVisibilityRecords(newUnblockedRecords(9000, 1), 1, 2, 3, 4, 5, 6, 7, 8)
		cluster.wipeNodes(cluster.getHolder(0))
		cluster.startNodes(cluster.getHolder(0))
		for !cluster.getLocalStore(0).Groups.IsReady(0) && time.Since(cluster.startedAt) < time.Minute {
			time.Sleep(time.Millisecond)
		}
		if actual, expected := cluster.getVisibilityStore(0).GetDigest(0), cluster.getVisibilityStore(1).GetDigest(0); actual != expected {
			cluster.fail(nil, "digest=%v when the node is ready, expected %v", actual, expected)
		}
	})
}
