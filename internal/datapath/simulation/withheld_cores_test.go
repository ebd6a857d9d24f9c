package simulation

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// One node of a region's five gets a third of its core, as machines did in journal/runs-fleet.md. The region still has 1.7
// times the CPU time that its load needs, but a node cannot pass its reads to another. See journal/bugs/reads/withheld-cores.md.
func TestReadsMeetTheirLimitsWhileAHostWithholdsCores(t *testing.T) {
	t.Parallel()
	const maxHotP99, maxColdP99 = 50 * time.Millisecond, 200 * time.Millisecond
	control, starved := measureReadsWithSlowNode(t, 1), measureReadsWithSlowNode(t, 3)
	if control.hotP99 > maxHotP99 || control.coldP99 > maxColdP99 || control.refusalCount > 0 {
		t.Fatalf("with whole cores: %v", control)
	}
	for _, isViolated := range []bool{starved.hotP99 > maxHotP99, starved.coldP99 > maxColdP99, starved.refusalCount > 0} {
		var violation error
		if isViolated {
			violation = fmt.Errorf("%v, against %v with whole cores", starved, control)
		}
		knownbug.ExpectFailure(t, violation)
	}
}

type readMeasurement struct {
	hotP99, coldP99 time.Duration // Of the reads that succeeded.
	refusalCount    int
}

func (measurement readMeasurement) String() string {
	return fmt.Sprintf("hotP99=%v coldP99=%v refusalCount=%d", measurement.hotP99, measurement.coldP99, measurement.refusalCount)
}

// measureReadsWithSlowNode loads each node of one region to half a core. On one of them, a request takes slowdownFactor times as long.
// That CPU time occupies one event loop. A loop without sockets measures no queue time, so each request reports its own to the gate.
func measureReadsWithSlowNode(t *testing.T, slowdownFactor int) (measurement readMeasurement) {
	const requestCPUTime, requestInterval, requestsPerNode, requestsPerColdRead = 500 * time.Microsecond, time.Millisecond, 2000, 100
	settings := getScenarioSettings()
	settings.cacheBytes = 1 << 20
	runSimulation(t, settings, func(cluster *cluster) {
		gateways, slow, hot := cluster.listRegionNodes(0), cluster.getHolder(0), cluster.createHotVideo()
		colds := cluster.createHotVideosConcurrently(len(gateways) * requestsPerNode / requestsPerColdRead)
		var operations sync.WaitGroup
		for _, cold := range colds {
			operations.Go(func() { cluster.requireSuccess(cluster.demoteVideo(slow, cold)) })
		}
		operations.Wait()
		latencies, loops := map[bool][]time.Duration{}, map[*node]*eventloop.Loop{}
		for _, gateway := range gateways {
			loops[gateway] = cluster.getProcess(gateway).dataPath.Network.GetLoops().SelectLoop()
		}
		readOnce := func(gateway *node, subject *video) {
			startedAt, cpuTime, dataPath := time.Now(), requestCPUTime, cluster.getProcess(gateway).dataPath
			if gateway == slow {
				cpuTime *= time.Duration(slowdownFactor)
			}
			hasRun := make(chan struct{})
			loops[gateway].Post(eventloop.TaskFunc(func(*eventloop.Loop) {
				dataPath.Gate.ObserveSample(eventloop.Sample{MinQueueTime: time.Since(startedAt)})
				time.Sleep(cpuTime)
				if subject == hot {
					dataPath.Gate.CountHit()
				}
				close(hasRun)
			}))
			<-hasRun
			err := wire.ErrOverloaded
			// The HTTP handler, which the simulation lacks, makes this call for each uncached view.
			if subject == hot || dataPath.Gate.AdmitRequest(workclass.Hot, subject.id.GetHash()) {
				err = cluster.readVideo(gateway, subject)
			}
			cluster.withLock(func() {
				switch {
				case err == nil:
					latencies[subject == hot] = append(latencies[subject == hot], time.Since(startedAt))
				case errors.Is(err, wire.ErrOverloaded):
					measurement.refusalCount++
				default:
					t.Errorf("gateway=%s: %v", gateway.name, err)
				}
			})
		}
		for index := range requestsPerNode {
			for _, gateway := range gateways {
				subject := hot
				if index%requestsPerColdRead == 0 {
					subject, colds = colds[0], colds[1:]
				}
				operations.Go(func() { readOnce(gateway, subject) })
			}
			time.Sleep(requestInterval)
		}
		operations.Wait()
		getP99 := func(samples []time.Duration) time.Duration {
			return slices.Sorted(slices.Values(samples))[len(samples)*99/100]
		}
		measurement.hotP99, measurement.coldP99 = getP99(latencies[true]), getP99(latencies[false])
	})
	return measurement
}
