package simulation

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/visibilitystore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These scenarios stage the counterexamples of spec/deletion/register. See journal/blocking.md.

// The restore runs between the phases of the expiry. A coordinator's first ballot follows the promise that it knows.
func TestRestoreBetweenPhasesOfExpiryWins(t *testing.T) {
	for name, ballotOffset := range map[string]visibility.Ballot{"lower ballot": -10, "same ballot": 0, "higher ballot": 10} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject, restorer, expirer := cluster.createDueVideo(), cluster.getSpareNode(1), cluster.getSpareNode(2)
				expiryBallot := visibility.Ballot(time.Now().Add(time.Hour).UnixMicro())
				cluster.mergeVisibilityRecord(expirer, visibility.Record{ID: subject.id, PromisedBallot: expiryBallot})
				cluster.mergeVisibilityRecord(restorer, visibility.Record{ID: subject.id, PromisedBallot: expiryBallot + ballotOffset})
				delayedRule := newVoteRule(expirer, listSecondSlots())
				delayedRule.acceptDelay = 2 * time.Second
				cluster.restrictVotes(newVoteRule(restorer, listFirstSlots()), delayedRule)
				var expiry sync.WaitGroup
				expiry.Go(func() { cluster.tryExpiry(expirer, subject) })
				time.Sleep(500 * time.Millisecond)
				cluster.requireChange(restorer, subject, restoreChange)
				expiry.Wait()
				cluster.finishWithOutcome(subject, nil)
			})
		})
	}
}

func TestRestoreLosesToExpiryWithoutTombstone(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, expirer := cluster.createDueVideo(), cluster.getSpareNode(2)
		cluster.setInterceptor(func(current step) error {
			if isRequest(current, wire.PurgeVideos) {
				time.Sleep(2 * time.Second)
			}
			return cluster.applyVoteRules(current)
		})
		go cluster.tryExpiry(expirer, subject)
		time.Sleep(time.Second)
		cluster.requireFailedChange(cluster.getSpareNode(1), subject, restoreChange, videoid.ErrDeleted)
		cluster.finishWithOutcome(subject, videoid.ErrDeleted)
	})
}

// Every candidate merges the expired value after it has promised the restore's higher ballot.
func TestExpiredValueWithoutVotesErasesNothing(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, restorer := cluster.createDueVideo(), cluster.getSpareNode(1)
		deletion := cluster.getVisibilityRecord(cluster.getHolder(0), subject)
		deletion.IsExpired = true
		cluster.restrictVotes(voteRule{coordinator: restorer, acceptDelay: 3 * time.Second})
		time.AfterFunc(500*time.Millisecond, func() {
			for slot := range 9 {
				cluster.mergeVisibilityRecord(cluster.getHolder(slot), visibility.NewProposal(subject.id, deletion.PromisedBallot+1, deletion.Value))
			}
		})
		cluster.requireChange(restorer, subject, restoreChange)
		cluster.finishWithOutcome(subject, nil)
	})
}

func TestChangeNeedsVotesOfDurableSet(t *testing.T) {
	readQuorumSlots := []int{0, 1, 3, 4, 5}
	for name, restrict := range map[string]func(*cluster, *node){
		"prepare": func(cluster *cluster, gateway *node) {
			cluster.restrictVotes(voteRule{coordinator: gateway, prepareSlots: readQuorumSlots})
		},
		"accept": func(cluster *cluster, gateway *node) {
			cluster.restrictVotes(voteRule{coordinator: gateway, acceptSlots: readQuorumSlots})
		},
		"fsync": func(cluster *cluster, _ *node) {
			for _, holder := range cluster.getHolders(2, 6, 7, 8) {
				holder.refusesValues.Store(true)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
				restrict(cluster, gateway)
				cluster.requireFailedChange(gateway, subject, blockChange, visibilitystore.ErrNotDurable)
			})
		})
	}
}

// The second restore reads the value of the first from slot 1, which the expiry misses.
func TestRepeatedRestoreWritesValueOfFailedOne(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, restorer, expirer := cluster.createDueVideo(), cluster.getSpareNode(0), cluster.getSpareNode(2)
		cluster.restrictVotes(voteRule{coordinator: restorer, acceptSlots: []int{1}})
		cluster.requireFailedChange(restorer, subject, restoreChange, visibilitystore.ErrNotDurable)
		time.Sleep(time.Second)
		cluster.restrictVotes(newVoteRule(restorer, listFirstSlots()), newVoteRule(expirer, listSecondSlots()))
		cluster.requireChange(restorer, subject, restoreChange)
		cluster.tryExpiry(expirer, subject)
		cluster.finishWithOutcome(subject, nil)
	})
}

func TestExpiryOfFirstDeletionSparesSecondOne(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createDueVideo(), cluster.getSpareNode(0)
		cluster.restrictVotes(newVoteRule(gateway, []int{1, 2, 4, 5, 8}))
		cluster.requireChange(gateway, subject, restoreChange)
		cluster.requireChange(gateway, subject, newDeleteChange(longRetention))
		cluster.tryExpiry(cluster.getSpareNode(2), subject)
		cluster.finishWithOutcome(subject, videoid.ErrRetained)
	})
}

func TestBlockAndDeletionAreIndependent(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
		for _, stage := range []struct {
			change      visibility.Change
			expectedErr error
		}{
			{blockChange, videoid.ErrBlocked}, {newDeleteChange(longRetention), videoid.ErrRetained}, {restoreChange, videoid.ErrBlocked},
			{newDeleteChange(longRetention), videoid.ErrRetained}, {unblockChange, videoid.ErrRetained}, {restoreChange, nil},
			{blockChange, videoid.ErrBlocked}, {newDeleteChange(shortRetention), videoid.ErrDeleted},
		} {
			cluster.requireChange(gateway, subject, stage.change)
			time.Sleep(deletionDelay)
			cluster.requireReadOutcome(subject, stage.expectedErr)
		}
		cluster.finishScenario()
	})
}

// Only slot 0 is in the durable sets of both the restore and the expiry.
func TestLastWitnessOfRestoreOutranksOlderDeletion(t *testing.T) {
	for name, injectFault := range map[string]func(*cluster){
		"idle": func(*cluster) { time.Sleep(2 * time.Minute) },
		"restart": func(cluster *cluster) {
			cluster.crashNodes(cluster.getHolder(0))
			cluster.startNodes(cluster.getHolder(0))
		},
		"wipe": func(cluster *cluster) {
			cluster.wipeNodes(cluster.getHolder(0))
			cluster.startNodes(cluster.getHolder(0))
		},
		"move": func(cluster *cluster) { cluster.drainNodes(cluster.getHolder(0)) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject, restorer, expirer := cluster.createDueVideo(), cluster.getSpareNode(1), cluster.getSpareNode(2)
				cluster.restrictVotes(newVoteRule(restorer, listFirstSlots()), newVoteRule(expirer, listSecondSlots()))
				cluster.requireChange(restorer, subject, restoreChange)
				injectFault(cluster)
				time.Sleep(10 * time.Second)
				cluster.tryExpiry(expirer, subject)
				cluster.finishWithOutcome(subject, nil)
			})
		})
	}
}

func TestNewCandidateKeepsPromiseOfItsPredecessor(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(1)
		cluster.restrictVotes(voteRule{coordinator: gateway, acceptSlots: []int{}})
		cluster.requireFailedChange(gateway, subject, blockChange, visibilitystore.ErrNotDurable)
		time.Sleep(time.Second) // The accepts that are still in flight fail too.
		expected := cluster.getVisibilityRecord(cluster.getHolder(0), subject).PromisedBallot
		cluster.drainNodes(cluster.getHolder(0))
		cluster.finishScenario()
		for slot := range 9 {
			if actual := cluster.getVisibilityRecord(cluster.getHolder(slot), subject).PromisedBallot; actual != expected || expected == 0 {
				cluster.fail(subject, "slot=%d has promisedBallot=%d, expected %d", slot, actual, expected)
			}
		}
	})
}

func TestCoordinatorWithOldMapGetsNoVotes(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(1)
		cluster.failSteps(func(current step) bool { return current.method == methodFetchMap && current.process.node == gateway })
		cluster.drainNodes(cluster.getHolder(0))
		time.Sleep(2 * time.Second)
		cluster.requireFailedChange(gateway, subject, blockChange, visibilitystore.ErrNotDurable)
	})
}

// A start may have lost a vote that a running phase still counts.
func TestRestartedCandidateVotesOnlyAfterTimeoutOfRunningPhases(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(1)
		cluster.setInterceptor(func(current step) error {
			return cluster.applyVoteRules(current, newVoteRule(gateway, listFirstSlots()))
		})
		cluster.crashNodes(cluster.getHolder(0))
		cluster.startNodes(cluster.getHolder(0))
		time.Sleep(900 * time.Millisecond)
		cluster.requireFailedChange(gateway, subject, blockChange, visibilitystore.ErrNotDurable)
		time.Sleep(2 * time.Second)
		cluster.requireChange(gateway, subject, blockChange)
	})
}

func TestSuspendedCoordinatorCountsNoOldVotes(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createDueVideo(), cluster.getSpareNode(1)
		cluster.restrictVotes(voteRule{coordinator: gateway, acceptDelay: time.Second})
		time.AfterFunc(500*time.Millisecond, func() { cluster.getProcess(gateway).suspendedTime.Add(int64(time.Minute)) })
		cluster.requireFailedChange(gateway, subject, restoreChange, visibilitystore.ErrNotDurable)
	})
}

func TestFailedUnblockLiftsNoLaterBlock(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, slow, other := cluster.createHotVideo(), cluster.getSpareNode(0), cluster.getSpareNode(1)
		cluster.setClockOffset(time.Hour, slow)
		cluster.restrictVotes(voteRule{coordinator: slow, acceptDelay: 8 * time.Second})
		cluster.requireFailedChange(slow, subject, unblockChange, visibilitystore.ErrNotDurable)
		cluster.requireChange(other, subject, blockChange)
		cluster.finishWithOutcome(subject, videoid.ErrBlocked)
	})
}

func TestNoRestoreSucceedsAfterPurge(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createDueVideo()
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(0), subject))
		cluster.requireFailedChange(cluster.getSpareNode(1), subject, restoreChange, videoid.ErrDeleted)
		cluster.finishWithOutcome(subject, videoid.ErrDeleted)
	})
}

// The previous holder of slot 0 and the four candidates without the tombstone would be a durable set for a restore under the old map.
func TestPurgeCountsNoCandidateThatIsCatchingUp(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, others := cluster.createDueVideo(), cluster.getHolders(listSecondSlots()[1:]...)
		cluster.setInterceptor(func(current step) error {
			if isRecordSpread(current) || isRequest(current, wire.PurgeVideos, others...) || isTombstoneTransfer(current, others) {
				return errInjected
			}
			return cluster.applyVoteRules(current)
		})
		cluster.drainNodes(cluster.getHolder(0))
		time.Sleep(2 * time.Second)
		if err := cluster.deleteVideo(cluster.getSpareNode(1), subject); err == nil {
			cluster.fail(subject, "a purge has counted a candidate that is catching up")
		}
	})
}

// A paused node runs a request after its client has given up, and after an opposite request was acknowledged.
func TestLateRequestUndoesNoLaterOne(t *testing.T) {
	deleteChange := newDeleteChange(longRetention)
	for _, testCase := range []struct {
		late, later visibility.Change
		expectedErr error
	}{
		{deleteChange, restoreChange, nil}, {restoreChange, deleteChange, videoid.ErrRetained},
		{blockChange, unblockChange, nil}, {unblockChange, blockChange, videoid.ErrBlocked},
	} {
		// Without the client's second attempt, the later request finds its own value, and has an outdated precondition.
		for _, isRepeated := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/isRepeated=%t", testCase.late.Operation, isRepeated), func(t *testing.T) {
				simulateScenario(t, func(cluster *cluster) {
					subject, gateway, later := cluster.createHotVideo(), cluster.getSpareNode(0), testCase.later
					cluster.requireChange(gateway, subject, later)
					late, err := cluster.addPrecondition(gateway, subject, testCase.late)
					cluster.requireSuccess(err)
					resume := cluster.abandonChange(cluster.getSpareNode(1), subject, late)
					if time.Sleep(time.Second); isRepeated {
						cluster.requireChange(gateway, subject, late)
					}
					later.HasPrecondition = !isRepeated
					cluster.requireChange(gateway, subject, later)
					resume()
					cluster.finishWithOutcome(subject, testCase.expectedErr)
				})
			})
		}
	}
}

func TestPreconditionIgnoresOtherFieldAndPromises(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway, failing := cluster.createHotVideo(), cluster.getSpareNode(0), cluster.getSpareNode(1)
		cluster.requireChange(gateway, subject, restoreChange)
		// Only slots 1 and 3 promise a ballot that is an hour ahead.
		cluster.setClockOffset(time.Hour, failing)
		rules := []voteRule{newVoteRule(failing, []int{1, 3}), newVoteRule(gateway, listSecondSlots())}
		cluster.setInterceptor(func(current step) error {
			if isRecordSpread(current) || isRequest(current, wire.ReadVisibility, cluster.getHolders(2, 5, 7, 8)...) {
				return errInjected
			}
			return cluster.applyVoteRules(current, rules...)
		})
		cluster.requireFailedChange(failing, subject, unblockChange, visibilitystore.ErrNotDurable)
		time.Sleep(time.Second)
		conditional, err := cluster.addPrecondition(gateway, subject, newDeleteChange(longRetention))
		cluster.requireSuccess(err)
		cluster.requireChange(gateway, subject, blockChange)
		cluster.requireChange(gateway, subject, conditional)
		cluster.requireChange(gateway, subject, restoreChange)
		cluster.requireFailedChange(gateway, subject, conditional, visibility.ErrSuperseded)
	})
}

// Region 2 has half of the voters.
func TestWrongClocksOfOneRegionEndNoRetentionEarly(t *testing.T) {
	for _, offsets := range []struct{ atDelete, atExpiry time.Duration }{{atDelete: -time.Hour}, {atExpiry: time.Hour}} {
		t.Run(fmt.Sprintf("%+v", offsets), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
				cluster.setInterceptor(func(current step) error {
					return cluster.applyVoteRules(current, newVoteRule(gateway, []int{3, 4, 5, 6, 7, 8}))
				})
				cluster.setClockOffset(offsets.atDelete, cluster.listRegionNodes(2)...)
				cluster.requireChange(gateway, subject, newDeleteChange(time.Minute))
				cluster.setClockOffset(offsets.atExpiry, cluster.listRegionNodes(2)...)
				time.Sleep(deletionDelay)
				cluster.tryExpiry(gateway, subject)
				cluster.finishWithOutcome(subject, videoid.ErrDeleted)
			})
		})
	}
}

// All holders of the restore are destroyed, which exceeds the fault budget. Slot 1 catches up first, without a read
// quorum. The others then have one, and the expiry does not reach slot 1.
func TestLostRestoreCanBeRepeatedWithinOneRetention(t *testing.T) {
	const retention = 2 * time.Minute
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway, expirer := cluster.createHotVideo(), cluster.getSpareNode(0), cluster.getSpareNode(2)
		lostSlots := []int{1, 2, 4, 5, 8}
		lost := cluster.getHolders(lostSlots...)
		cluster.requireChange(gateway, subject, newDeleteChange(retention))
		cluster.restrictVotes(newVoteRule(gateway, lostSlots))
		cluster.requireChange(gateway, subject, restoreChange)
		time.Sleep(retention)
		cluster.wipeNodes(lost...)
		cluster.startNodes(lost...)
		for _, waiting := range [][]*node{lost[1:], nil} {
			cluster.setInterceptor(func(current step) error {
				for _, puller := range waiting {
					if isResponse(current, wire.PullVisibility, puller) || isDeletionTransfer(current, waiting) {
						return errInjected
					}
				}
				return cluster.applyVoteRules(current, newVoteRule(expirer, []int{0, 2, 3, 4, 5, 6, 7, 8}))
			})
			time.Sleep(retention / 4)
		}
		if err := cluster.sendChange(expirer, subject, expireChange); err != nil && !errors.Is(err, videoid.ErrDeleted) {
			cluster.fail(subject, "the candidates have not caught up: %v", err)
		}
		cluster.requireChange(gateway, subject, restoreChange)
		cluster.finishWithOutcome(subject, nil)
	})
}

func TestChangeNeedsFinalizedUpgrade(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.formatVersion = clustermap.MinFormatVersion
	runSimulation(t, settings, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
		cluster.requireFailedChange(gateway, subject, blockChange, visibilitystore.ErrNotFinalized)
		cluster.finalizeUpgrade()
		time.Sleep(deletionDelay)
		cluster.requireChange(gateway, subject, blockChange)
		cluster.finishWithOutcome(subject, videoid.ErrBlocked)
	})
}
