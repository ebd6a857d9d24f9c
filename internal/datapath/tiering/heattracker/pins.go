package heattracker

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/pin"
	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
)

func (tracker *Tracker) handlePinChange(key pin.Key, entry pin.Entry) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.pinRevision++
	if entry.IsDemotion() {
		tracker.resetHeatLocked(key, time.Now())
	}
}

// reconcileSnapshot runs during Open. It repeats the demotions that the previous process may have left unfinished. It
// also gives each pin of the snapshot a record, because releases up to 0.3.0 store pins nowhere else.
func (tracker *Tracker) reconcileSnapshot(snapshot policy.SnapshotInfo, now time.Time) {
	view := tracker.Network.GetView()
	for _, group := range tracker.Pins.ListGroups() {
		for _, key := range tracker.Pins.SelectKeys(group, pin.Entry.IsDemotion) {
			tracker.resets[key] = heatReset{appliedAt: now} // Also without a replica, which may be on a volume that joins later.
			if time.Unix(0, tracker.Pins.GetEntry(key).Version).After(snapshot.TakenAt) {
				tracker.engine.Reset(policy.Video{Key: key.Hash})
			}
		}
	}
	var replicaKeys []pin.Key
	for _, group := range tracker.Local.ListReplicaGroups() {
		tracker.Local.VisitReplicas(group, func(replica localstore.Replica) {
			replicaKeys = append(replicaKeys, pin.GetKey(replica.ID))
		})
	}
	var snapshotPins pin.List
	for _, key := range replicaKeys {
		if until, isInSnapshot := snapshot.Pins[key.Hash]; isInSnapshot && tracker.Pins.GetEntry(key) == (pin.Entry{}) {
			entry := pin.Entry{Version: pin.LowestVersion, UntilUnixMillis: until.UnixMilli()}
			snapshotPins.Records = append(snapshotPins.Records, pin.NewRecord(key, []int{view.Region}, entry, until))
		}
	}
	tracker.Pins.MergeList(snapshotPins)
}
