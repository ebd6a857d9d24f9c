package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// The disks have served no read yet. See journal/bugs/reads/rotating-resolver-missed-disk-backlog.md.
func TestSaturatedHardDisksRefuseExcessKilobyteVideosAtOnce(t *testing.T) {
	t.Parallel()
	const maxStart = 15 * kilobyteAccessTime
	starts := checkKilobyteOverloads(t, 0)
	var violation error
	if slowestStart := slices.Max(starts); slowestStart > maxStart {
		violation = fmt.Errorf("slowestStart=%v, expected at most %v", slowestStart, maxStart)
	}
	knownbug.ExpectFailure(t, violation)
}

// Without current backlogs, the starts take about as long as fetch.StartTimeout.
func TestMeasuredHardDisksRefuseExcessKilobyteVideosAtOnce(t *testing.T) {
	t.Parallel()
	checkKilobyteOverloads(t, 15*time.Second)
}

const kilobyteAccessTime = 100 * time.Millisecond

// checkKilobyteOverloads has the limits of TestSaturatedHardDisksRefuseTheExcessAtOnce, and returns the sorted starts.
// A light load of warmUpDuration comes first. The p90 of one run depends on a dozen views, so several runs share that limit.
func checkKilobyteOverloads(t *testing.T, warmUpDuration time.Duration) (starts []time.Duration) {
	const runCount, duration, videoCount = 10, 4 * time.Second, 150
	const maxP90Start, maxRunP90Start = 15 * kilobyteAccessTime, 25 * kilobyteAccessTime
	const width, diskCount, readsPerView = 4, 12, 5
	const capacity = diskCount * int(duration/kilobyteAccessTime) / readsPerView
	hardDisks := settings{
		width: width, machinesPerRegion: width, nodesPerMachine: 1, groupCount: 1, halfLife: longHalfLife, diskAccessTime: kilobyteAccessTime,
	}
	for runIndex := range uint64(runCount) {
		runSimulationWithSeed(t, max(*seedFlag, 1)+runIndex, hardDisks, func(cluster *cluster) {
			videos := make([]*video, videoCount)
			for index := range videos {
				uploaded, err := cluster.uploadVideo(cluster.getHolder(0), uint64(index), 2000)
				cluster.requireSuccess(err)
				cluster.requireSuccess(cluster.demoteVideo(cluster.getHolder(0), uploaded))
				videos[index] = uploaded
			}
			if warmUpDuration > 0 {
				cluster.offerViews(videos, 10, warmUpDuration)
			}
			overload := cluster.offerViews(videos, 6*float64(capacity)/duration.Seconds(), duration)
			if len(overload.starts) < capacity*3/4 {
				cluster.t.Fatalf("viewCount=%d refusalCount=%d capacity=%d", len(overload.starts), len(overload.refusals), capacity)
			}
			if p90Start := overload.starts[len(overload.starts)*9/10]; p90Start > maxRunP90Start {
				cluster.t.Errorf("runIndex=%d: p90Start=%v, expected at most %v", runIndex, p90Start, maxRunP90Start)
			}
			starts = append(starts, overload.starts...)
		})
	}
	slices.Sort(starts)
	p90Start := starts[len(starts)*9/10]
	if t.Logf("p90Start=%v viewCount=%d", p90Start, len(starts)); p90Start > maxP90Start {
		t.Errorf("p90Start=%v of runCount=%d, expected at most %v", p90Start, runCount, maxP90Start)
	}
	return starts
}
