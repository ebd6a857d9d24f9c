package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// blockRemoteDials makes the other regions refuse the calls of target except pings, and fail their own calls to it.
func (cluster *cluster) blockRemoteDials(target *node) {
	cluster.setInterceptor(func(current step) error {
		switch {
		case current.caller == nil || current.caller.region == current.process.region:
			return nil
		case current.process.node == target:
			return errInjected
		case current.caller.node == target && current.method != uint8(wire.Ping):
			return rpc.ErrRefused
		}
		return nil
	})
}

// requireAdmissionResult samples the check behind /healthz/regions on each of members for duration.
func (cluster *cluster) requireAdmissionResult(expected error, duration time.Duration, members ...*node) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		for _, member := range members {
			if err := cluster.getProcess(member).dataPath.Freshness.CheckAdmission(); !errors.Is(err, expected) {
				cluster.fail(nil, "CheckAdmission of node index=%d has returned err=%v, expected=%v", member.index, err, expected)
				return
			}
		}
	}
}

func TestUndialableNodeFailsHealthCheckUntilAdmitted(t *testing.T) {
	t.Parallel()
	runSimulation(t, getScenarioSettings(), func(cluster *cluster) {
		subject, target := cluster.createHotVideo(), cluster.getHolder(0)
		others := cluster.selectNodes(func(member *node) bool { return member != target })
		cluster.blockRemoteDials(target)
		cluster.requireAdmissionResult(nil, 4*time.Second, others...)
		cluster.requireAdmissionResult(freshness.ErrPullsRefused, 30*time.Second, target)

		cluster.setInterceptor(nil)
		cluster.requireAdmissionResult(nil, 3*time.Second, others...)
		cluster.requireAdmissionResult(nil, 5*time.Second, target)
		cluster.requireSuccess(cluster.readVideo(target, subject))
		cluster.finishScenario()
	})
}

func TestRestartOfOtherRegionsIsNoRefusal(t *testing.T) {
	t.Parallel()
	runSimulation(t, getScenarioSettings(), func(cluster *cluster) {
		cluster.createHotVideo()
		local, remote := cluster.listRegionNodes(0), cluster.selectNodes(func(member *node) bool { return member.region != 0 })
		cluster.crashNodes(remote...)
		cluster.requireAdmissionResult(nil, 10*time.Second, local...)
		cluster.startNodes(remote...)
		cluster.requireAdmissionResult(nil, 15*time.Second, append(local, remote...)...)
		cluster.finishScenario()
	})
}

// See journal/bugs/deletion/undialable-node-passed-health-check.md.
func TestUndialableNodeServesItsReplicas(t *testing.T) {
	t.Parallel()
	var violation error
	runSimulation(t, getScenarioSettings(), func(cluster *cluster) {
		subject, target := cluster.createHotVideo(), cluster.getHolder(0)
		cluster.requireSuccess(cluster.readVideo(target, subject))
		cluster.blockRemoteDials(target)
		time.Sleep(10 * time.Second)
		violation = cluster.readVideo(target, subject)
		cluster.setInterceptor(nil)
		cluster.finishScenario()
	})
	knownbug.ExpectFailure(t, violation)
}
