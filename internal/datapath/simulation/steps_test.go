package simulation

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// operationTime lets an operation, and the background work that it starts, reach its last step.
const operationTime = 4 * time.Second

// stepwiseOperation prepares a cluster, and returns the function that starts the operation.
type stepwiseOperation func(*cluster) (start func())

func listStepwiseOperations() map[string]stepwiseOperation {
	prepareUpload := func(sizeBytes int) stepwiseOperation {
		return func(cluster *cluster) func() {
			return func() { _, _ = cluster.uploadVideo(cluster.getHolder(2), 1, sizeBytes) }
		}
	}
	return map[string]stepwiseOperation{
		"upload":         prepareUpload(smallVideoBytes),
		"chunked upload": prepareUpload(videoid.ChunkBytes + 1),
		"demotion": func(cluster *cluster) func() {
			subject := cluster.createHotVideo()
			return func() { _ = cluster.demoteVideo(cluster.getHolder(0), subject) }
		},
		"promotion": func(cluster *cluster) func() {
			subject := cluster.createColdVideo()
			return func() { _ = cluster.pinVideo(cluster.getHolder(2), subject, time.Second, 0, 1) }
		},
		"delete": func(cluster *cluster) func() {
			subject := cluster.createPromotedVideo()
			return func() { _ = cluster.deleteVideo(cluster.getHolder(0), subject) }
		},
		"restore beside an expiry": func(cluster *cluster) func() {
			subject, restorer, expirer := cluster.createDueVideo(), cluster.getSpareNode(1), cluster.getSpareNode(2)
			return func() {
				go cluster.tryExpiry(expirer, subject)
				time.Sleep(crossRegionRoundTrip / 2)
				_ = cluster.changeVisibility(restorer, subject, restoreChange)
			}
		},
		"repair": func(cluster *cluster) func() {
			createVideoOfEachKind(cluster)
			replaced := cluster.getHolder(0)
			cluster.wipeNodes(replaced)
			cluster.resetFaultBudget() // The target layout has one machine of slack.
			return func() { cluster.startNodes(replaced) }
		},
		"handoff": func(cluster *cluster) func() {
			createVideoOfEachKind(cluster)
			return func() { cluster.drainNodes(cluster.getHolder(0)) }
		},
	}
}

func createVideoOfEachKind(cluster *cluster) {
	cluster.createHotVideo()
	cluster.createColdVideo()
	cluster.requireSuccess(cluster.deleteVideo(cluster.getHolder(0), cluster.createHotVideo()))
	time.Sleep(time.Second)
}

// TestFaultAtEveryStep repeats each operation, with a fault at its first step, at its second, and so
// on until it ends before the fault. Concurrent steps may be numbered differently in each run.
func TestFaultAtEveryStep(t *testing.T) {
	faults := map[string]func(*cluster, *node){
		"crash":                         func(cluster *cluster, victim *node) { cluster.crashNodes(victim) },
		"power loss everywhere":         func(cluster *cluster, _ *node) { cluster.powerOffNodes(cluster.listNodes()...) },
		"region and two machines wiped": wipeRegionAndTwoMachines,
	}
	for operationName, operation := range listStepwiseOperations() {
		for faultName, fault := range faults {
			t.Run(fmt.Sprintf("%s/%s", operationName, faultName), func(t *testing.T) {
				t.Parallel()
				stepCount := 0
				for !t.Failed() && runWithFaultAtStep(t, operation, stepCount+1, fault) {
					stepCount++
				}
				if t.Logf("stepCount=%d", stepCount); stepCount < 8 {
					t.Errorf("the operation has only stepCount=%d", stepCount)
				}
			})
		}
	}
}

// wipeRegionAndTwoMachines destroys the victim, another primary of its region, and the next region.
func wipeRegionAndTwoMachines(cluster *cluster, victim *node) {
	other := slices.DeleteFunc(cluster.getHolders(3*victim.region, 3*victim.region+1), func(holder *node) bool { return holder == victim })[0]
	cluster.wipeNodes(append(cluster.listRegionNodes((victim.region+1)%3), victim, other)...)
}

func runWithFaultAtStep(t *testing.T, operation stepwiseOperation, stepNumber int, fault func(*cluster, *node)) (isInjected bool) {
	settings := getScenarioSettings()
	settings.machinesPerRegion = 4
	runSimulation(t, settings, func(cluster *cluster) {
		start := operation(cluster)
		var stepCount atomic.Int64
		cluster.setInterceptor(func(current step) error {
			if isProtocolStep(current) && stepCount.Add(1) == int64(stepNumber) {
				fault(cluster, current.process.node)
			}
			return nil
		})
		start()
		time.Sleep(operationTime)
		cluster.setInterceptor(nil)
		isInjected = stepCount.Load() >= int64(stepNumber)
		cluster.finishScenario()
	})
	return isInjected
}
