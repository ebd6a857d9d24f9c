package controller

import (
	"sync"

	"github.com/coralreel/coralreel/internal/control/controller/etcdmember"
)

// witness remembers how far the other controllers' Raft logs have reached, so that one that
// restarts from an old copy of its disk can find out. Raft assumes that a member never loses an
// acknowledged entry, and etcd panics on the leader's first heartbeat if it has. The zero value is empty.
type witness struct {
	mutex      sync.Mutex
	generation uint64
	records    map[string]witnessRecord
}

type witnessRecord struct {
	// appliedIndex is the highest that the controller has reported.
	appliedIndex uint64
	// leaderTerm is the term in which this process, as the leader, last saw it running; else 0.
	leaderTerm uint64
	// stopIndex is this process's commit index when it noticed the stop; 0 while the controller runs.
	// The controller may have acknowledged entries up to there after its last report.
	stopIndex uint64
}

// observeReply records the reply of peer to a poll; a zero reply means that there was none.
func (w *witness) observeReply(peer string, generation uint64, reply pollReply, local etcdmember.Status) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.records == nil || w.generation != generation {
		w.generation, w.records = generation, map[string]witnessRecord{}
	}
	record := w.records[peer]
	if reply.IsMember {
		record = witnessRecord{appliedIndex: max(record.appliedIndex, reply.AppliedIndex)}
		if local.IsLeader {
			record.leaderTerm = local.Term
		}
	} else if record.stopIndex == 0 {
		record.stopIndex = local.CommittedIndex
	}
	w.records[peer] = record
}

// getRequiredIndex returns the index that the log of the stopped controller peer must reach.
// It may overestimate by the entries of one poll interval, which costs an unnecessary rejoin.
func (w *witness) getRequiredIndex(peer string, generation uint64, local etcdmember.Status) uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	record := w.records[peer]
	switch {
	case w.generation != generation:
		return 0
	case !local.IsLeader || record.leaderTerm != local.Term:
		return record.appliedIndex
	case record.stopIndex == 0: // The controller restarted between two polls.
		return max(record.appliedIndex, local.CommittedIndex)
	default:
		return max(record.appliedIndex, record.stopIndex)
	}
}

// startAction is how a controller starts its etcd member.
type startAction int

const (
	actionWait startAction = iota
	actionResume
	actionJoin
)

// chooseStartAction decides from a poll whether a log that ends at lastIndex may be used.
// Without a majority there is no quorum to gain, and an absent controller may know that the log is outdated.
func chooseStartAction(lastIndex uint64, replies map[string]pollReply, controllerCount int) startAction {
	for _, reply := range replies {
		if reply.RequiredIndex > lastIndex {
			return actionJoin
		}
	}
	if len(replies)*2 <= controllerCount {
		return actionWait
	}
	return actionResume
}

// chooseCopyAction decides from a poll whether a copied directory may resume. Its member ID may still be in use by the
// original's process, and a join ends that ID. So a copy resumes only if the others have no quorum without it.
func chooseCopyAction(replies map[string]pollReply, controllerCount int) startAction {
	voterCount, hasLeader := 0, false
	for _, reply := range replies {
		hasLeader = hasLeader || reply.IsLeader
		if reply.IsVoter {
			voterCount++
		}
	}
	switch {
	// A leader alone proves no quorum: it remains for an election timeout after the others have stopped.
	case voterCount*2 <= controllerCount:
		return actionResume
	case hasLeader:
		return actionJoin
	default:
		return actionWait
	}
}

// isReachedByMajority reports whether a majority of the controllers, this one included, found incarnation when they last
// polled this controller's address. A clone at another address never is, even while its original is stopped or cut off.
func isReachedByMajority(incarnation uint64, replies map[string]pollReply, controllerCount int) bool {
	confirmationCount := 0
	for _, reply := range replies {
		if reply.RequesterIncarnation == incarnation {
			confirmationCount++
		}
	}
	return confirmationCount*2 > controllerCount
}
