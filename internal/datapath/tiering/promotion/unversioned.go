package promotion

import (
	"fmt"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/failurelog"
	"github.com/coralreel/coralreel/internal/datapath/tiering/heattracker"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// removeObsoleteDemotions applies while two candidates of group run a release up to 0.3.0. They can acknowledge a pin without
// this node, and after their upgrade any demotion record would supersede it. So a record stays only while exactly one of
// them has a pin: that one has missed the demotion. A pin on both is later than the demotion.
func (promoter *Promoter) removeObsoleteDemotions(view peer.View, group uint32, records []policy.PinRecord, isUnversioned map[clustermap.NodeIndex]bool) {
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
	demotionsByBucket := map[int]policy.PinTable{}
	for _, record := range records {
		if bucket := int(record.Bucket) % videoid.BucketCount; record.IsDemotion() {
			if demotionsByBucket[bucket] == nil {
				demotionsByBucket[bucket] = policy.PinTable{}
			}
			demotionsByBucket[bucket][record.Key] = record
		}
	}
	for bucket, demotions := range demotionsByBucket {
		entries, err := promoter.Local.Blobs.ListBucket(group, bucket)
		if err != nil {
			promoter.Failures.RecordFailure(failurelog.Promotion, fmt.Errorf("find demoted videos: group=%d bucket=%d: %w", group, bucket, err))
			return
		}
		for _, entry := range entries {
			record, isDemoted := demotions[entry.ID.GetHash()]
			if !isDemoted {
				continue
			}
			pinCount, err := promoter.countPins(view, nodes, entry.ID)
			if err != nil {
				return // The next round repeats it.
			}
			if pinCount != 1 {
				promoter.Heat.RemovePins([]policy.PinRecord{record})
			}
		}
	}
}

func (promoter *Promoter) countPins(view peer.View, nodes []clustermap.NodeIndex, id videoid.ID) (pinCount int, err error) {
	for _, node := range nodes {
		explanation, err := heattracker.FetchExplanation(promoter.ctx, view, node, id)
		if err != nil {
			return 0, err
		}
		if !explanation.Policy.PinnedUntil.IsZero() {
			pinCount++
		}
	}
	return pinCount, nil
}
