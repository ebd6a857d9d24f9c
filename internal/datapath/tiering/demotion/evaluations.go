package demotion

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
)

// evaluationBasis is what the times of an evaluationQueue were computed from.
type evaluationBasis struct {
	epoch          clustermap.Epoch
	policyRevision uint64
}

// evaluationQueue holds each replica until the earliest time at which it can be due, so that a scan costs nothing for
// the replicas that are still needed. It is a calendar queue.
type evaluationQueue struct {
	resolution time.Duration
	origin     time.Time
	basis      evaluationBasis
	buckets    map[time.Duration][]localstore.Replica // By time since origin, a multiple of resolution.
}

func newEvaluationQueue(resolution time.Duration, now time.Time) *evaluationQueue {
	return &evaluationQueue{resolution: resolution, origin: now, buckets: map[time.Duration][]localstore.Replica{}}
}

func (queue *evaluationQueue) addReplica(replica localstore.Replica, evaluateAt time.Time) {
	offset := evaluateAt.Sub(queue.origin).Truncate(queue.resolution)
	queue.buckets[offset] = append(queue.buckets[offset], replica)
}

// takeReplicas removes the replicas whose time has come, or all of them if basis has changed.
func (queue *evaluationQueue) takeReplicas(basis evaluationBasis, now time.Time) (replicas []localstore.Replica) {
	for offset, bucket := range queue.buckets {
		if offset <= now.Sub(queue.origin) || basis != queue.basis {
			replicas = append(replicas, bucket...)
			delete(queue.buckets, offset)
		}
	}
	queue.basis = basis
	return replicas
}

func (queue *evaluationQueue) isEmpty() bool { return len(queue.buckets) == 0 }
