package promotion

import (
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/failurelog"
	"github.com/coralreel/coralreel/internal/datapath/tiering/heattracker"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// minPinExtension exceeds the difference between the ends that two nodes usually compute for the same pin.
const minPinExtension = 10 * time.Second

// removeObsoleteRecords applies while two candidates of group run a release up to 0.3.0. They can acknowledge a pin without
// this node, and after their upgrade any record would supersede it. So a demotion record stays only while exactly one of
// them has a pin: that one has missed the demotion. A pin on both is later than the demotion. A pin record stays
// unless both have a longer pin.
func (promoter *Promoter) removeObsoleteRecords(view peer.View, group uint32, records []policy.PinRecord, isUnversioned map[clustermap.NodeIndex]bool) {
	if len(isUnversioned) == 0 || !view.HasGroup(group) {
		return
	}
	var nodes []clustermap.NodeIndex
	for slot := range view.GetRegionCandidates(view.Region).All() {
		if node := view.GetNode(group, slot); isUnversioned[node] {
			nodes = append(nodes, node)
		}
	}
	if len(nodes) < clustermap.PrimaryCount {
		return
	}
	recordsByBucket := map[int]policy.PinTable{}
	for _, record := range records {
		bucket := int(record.Bucket) % videoid.BucketCount
		if recordsByBucket[bucket] == nil {
			recordsByBucket[bucket] = policy.PinTable{}
		}
		recordsByBucket[bucket][record.Key] = record
	}
	for bucket, table := range recordsByBucket {
		entries, err := promoter.Local.Blobs.ListBucket(group, bucket)
		if err != nil {
			promoter.Failures.RecordFailure(failurelog.Promotion, fmt.Errorf("find the videos of pin records: group=%d bucket=%d: %w", group, bucket, err))
			return
		}
		for _, entry := range entries {
			record, hasRecord := table[entry.ID.GetHash()]
			if !hasRecord {
				continue
			}
			pinCount, err := promoter.countPins(view, nodes, entry.ID, time.UnixMilli(record.UntilUnixMillis).Add(minPinExtension))
			switch {
			case err != nil:
				return // The next round repeats it.
			case record.IsDemotion() && pinCount != 1:
				promoter.Heat.RemovePins([]policy.PinRecord{record})
			case !record.IsDemotion() && pinCount == len(nodes):
				promoter.Heat.RemovePinVersion(record)
			}
		}
	}
}

// countPins returns how many of nodes have a pin of id that ends after minEnd.
func (promoter *Promoter) countPins(view peer.View, nodes []clustermap.NodeIndex, id videoid.ID, minEnd time.Time) (pinCount int, err error) {
	for _, node := range nodes {
		explanation, err := heattracker.FetchExplanation(promoter.ctx, view, node, id)
		if err != nil {
			return 0, err
		}
		if explanation.Policy.PinnedUntil.After(minEnd) {
			pinCount++
		}
	}
	return pinCount, nil
}
