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
	isNewerDemotion := func(entry pin.Entry) bool {
		return entry.IsDemotion() && time.Unix(0, entry.Version).After(snapshot.TakenAt)
	}
	for _, group := range view.GetNodeGroups(view.Self) {
		for _, key := range tracker.Pins.SelectKeys(group, isNewerDemotion) {
			tracker.engine.Reset(policy.Video{Key: key.Hash})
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
		until, isInSnapshot := snapshot.Pins[key.Hash]
		switch entry := tracker.Pins.GetEntry(key); {
		case entry.IsDemotion():
			tracker.resets[key] = heatReset{appliedAt: now}
		case entry == pin.Entry{} && isInSnapshot:
			entry = pin.Entry{Version: pin.LowestVersion, UntilUnixMillis: until.UnixMilli()}
			snapshotPins.Records = append(snapshotPins.Records, pin.NewRecord(key, []int{view.Region}, entry, until))
		}
	}
	tracker.Pins.MergeList(snapshotPins)
}
