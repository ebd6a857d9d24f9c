package localrun

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

func TestStarverStopsAChangingShareAndResumesAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := devcluster.State{Regions: []string{"east", "west"}}
		for index := range 32 {
			state.Nodes = append(state.Nodes, devcluster.NodeState{Name: fmt.Sprint(index), Region: state.Regions[index%2], PID: 1})
		}
		stoppedAt, stoppedDurations := map[string]time.Time{}, map[string]time.Duration{}
		s := &starver{share: 0.2, random: rand.New(rand.NewPCG(1, 0)), signal: func(name string, signal syscall.Signal) {
			if signal == syscall.SIGSTOP {
				stoppedAt[name] = time.Now()
			} else {
				stoppedDurations[name] += time.Since(stoppedAt[name])
				delete(stoppedAt, name)
			}
		}}
		s.excludeNode("0")
		const runLength = 10 * selectionPeriod
		ctx, cancel := context.WithTimeout(t.Context(), runLength)
		defer cancel()
		s.starveNodes(ctx, state)
		var stoppedNodeCount float64
		for duration := range maps.Values(stoppedDurations) {
			stoppedNodeCount += duration.Seconds() / runLength.Seconds()
		}
		// Six nodes run for 2 ms in 34.
		if stoppedNodeCount < 5.5 || stoppedNodeCount > 5.8 || len(stoppedDurations) < 20 || len(stoppedAt) > 0 || stoppedDurations["0"] > 0 {
			t.Errorf("stoppedNodeCount=%g stoppedDurations=%v stoppedAt=%v", stoppedNodeCount, stoppedDurations, stoppedAt)
		}
	})
}
