package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// A disk's first reads count as 20 ms each, so its first backlogs are too low. See journal/bugs/reads/rotating-resolver-missed-disk-backlog.md.
func TestSaturatedHardDisksRefuseExcessKilobyteVideosAtOnce(t *testing.T) {
	t.Parallel()
	_, violation := checkKilobyteOverload(t, 0)
	knownbug.ExpectRace(t, violation)
}

// A few seeds still miss the limit. Without current backlogs, the starts take about as long as fetch.StartTimeout.
func TestMeasuredHardDisksRefuseExcessKilobyteVideosAtOnce(t *testing.T) {
	t.Parallel()
	const maxP90Start = 2500 * time.Millisecond
	p90Start, violation := checkKilobyteOverload(t, 15*time.Second)
	if p90Start > maxP90Start {
		t.Errorf("p90Start=%v, expected at most %v", p90Start, maxP90Start)
	}
	knownbug.ExpectRace(t, violation)
}

// checkKilobyteOverload has the limits of TestSaturatedHardDisksRefuseTheExcessAtOnce. A light load of warmUpDuration comes first.
func checkKilobyteOverload(t *testing.T, warmUpDuration time.Duration) (p90Start time.Duration, violation error) {
	const accessTime, duration, videoCount = 100 * time.Millisecond, 4 * time.Second, 150
	const width, diskCount, readsPerView = 4, 12, 5
	const capacity = diskCount * int(duration/accessTime) / readsPerView
	hardDisks := settings{
		width: width, machinesPerRegion: width, nodesPerMachine: 1, groupCount: 1, halfLife: longHalfLife, diskAccessTime: accessTime,
	}
	runSimulation(t, hardDisks, func(cluster *cluster) {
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
		if len(overload.starts) == 0 {
			t.Fatalf("no view has started: refusalCount=%d", len(overload.refusals))
		}
		if p90Start = overload.starts[len(overload.starts)*9/10]; p90Start > 15*accessTime || len(overload.starts) < capacity*3/4 {
			violation = fmt.Errorf("p90Start=%v viewCount=%d capacity=%d", p90Start, len(overload.starts), capacity)
		}
	})
	return p90Start, violation
}
