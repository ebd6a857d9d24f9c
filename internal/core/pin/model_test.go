package pin

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/durability"
	_ "github.com/coralreel/coralreel/internal/testutil/propertyseed"
)

const candidateCount = 9

// drawCandidates adds random candidates until isQuorum holds for the selected and the remaining ones.
func drawCandidates(t *rapid.T, isQuorum func(selected, remaining []durability.Holder) bool) []durability.Holder {
	holders := make([]durability.Holder, candidateCount)
	for index := range holders {
		holders[index] = durability.Holder{Region: index / 3, Machine: index}
	}
	holders = rapid.Permutation(holders).Draw(t, "candidates")
	count := 0
	for !isQuorum(holders[:count], holders[count:]) {
		count++
	}
	return holders[:count]
}

// The model runs requests from arbitrary clocks on minimal quorums. Between them, candidates pull from each other and
// evict what they may. The merge of all their records must always have the last request of each region.
func TestLastAcknowledgedRequestWinsAtAnyClockOffset(t *testing.T) {
	isReadQuorum := func(_, remaining []durability.Holder) bool { return durability.IsWithinFaultBudget(remaining) }
	isDurable := func(selected, _ []durability.Holder) bool { return durability.IsDurable(selected, 1) }
	key, now := Key{Hash: 1}, time.Unix(1000, 0)
	rapid.Check(t, func(t *rapid.T) {
		var tables [candidateCount]*Table
		for index := range tables {
			tables[index] = NewTable(1)
		}
		var expected Record
		for requestIndex := range rapid.IntRange(2, 6).Draw(t, "requestCount") {
			var record Record
			var highestVersion int64
			for _, holder := range drawCandidates(t, isReadQuorum) {
				record = MergeRecords(record, tables[holder.Machine].GetRecord(key))
				highestVersion = max(highestVersion, record.GetHighestVersion(), tables[holder.Machine].GetVersionFloor())
			}
			clock := time.Unix(rapid.Int64Range(1, 2000).Draw(t, "clock"), 0)
			entry, regions := Entry{Version: ComputeNextVersion(clock, highestVersion)}, []int{0, 1, 2}
			if rapid.Bool().Draw(t, "isPromotion") {
				entry.UntilUnixMillis = now.UnixMilli() + rapid.Int64Range(1, 9000).Draw(t, "durationMillis")
				regions = []int{rapid.IntRange(0, 2).Draw(t, "region")}
			}
			record = MergeRecords(record, NewRecord(key, regions, entry, now.Add(time.Duration(requestIndex)*time.Second)))
			for _, holder := range drawCandidates(t, isDurable) {
				tables[holder.Machine].MergeRecord(record, now)
			}
			for _, region := range regions {
				expected.Regions[region] = entry
			}
			retainingIndex := rapid.IntRange(0, candidateCount-1).Draw(t, "retainingIndex")
			for index, table := range tables {
				if index != retainingIndex {
					table.MergeRecord(rapid.SampledFrom(tables[:]).Draw(t, "source").GetRecord(key), now)
					table.FreeSpace(1, now)
				}
			}
			var merged Record
			for _, table := range tables {
				merged = MergeRecords(merged, table.GetRecord(key))
			}
			for region, actual := range merged.Regions {
				if actual.UntilUnixMillis != expected.Regions[region].UntilUnixMillis {
					t.Fatalf("region=%d actual=%v expected=%v", region, actual, expected.Regions[region])
				}
			}
		}
	})
}
