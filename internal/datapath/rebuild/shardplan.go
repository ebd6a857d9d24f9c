package rebuild

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// outlook is how far a fetch can count on one of its outstanding reads.
type outlook uint8

const (
	outlookOnTime outlook = iota
	// outlookLate is a holder that answers pings, but is slow or has passed its latency limit.
	outlookLate
	// outlookLost is a holder that does not answer pings. Its read stays outstanding all the same.
	outlookLost
)

// shardPlan decides, without I/O, whether a fetch must ask another holder.
type shardPlan struct {
	requiredCount int
	reliable      clustermap.SlotSet // Received, or on time.
	late          clustermap.SlotSet
	lateHolders   clustermap.SlotSet // The slots that were asked for late, which a start shard makes fewer.
}

// addRead takes a read of shards from the holder of slot.
func (plan *shardPlan) addRead(slot int, shards clustermap.SlotSet, outlook outlook) {
	switch outlook {
	case outlookOnTime:
		plan.reliable |= shards
	case outlookLate:
		plan.late, plan.lateHolders = plan.late|shards, plan.lateHolders.With(slot)
	}
}

// needsRead reports whether the outstanding reads are unlikely to deliver enough. Late reads are hedged
// only while they are at most a fifth. If more are late, the cause is a full link or a busy cluster,
// which further reads would make worse.
func (plan *shardPlan) needsRead() bool {
	expected := plan.reliable
	if (plan.lateHolders &^ plan.reliable).Count() > max(1, plan.requiredCount/5) {
		expected |= plan.late
	}
	return expected.Count() < plan.requiredCount
}
