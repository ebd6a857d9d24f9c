package controller_test

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
)

// The request is one that a hung leader reads from its socket after the others have elected a successor.
func testChangeOfEndedLeadershipIsRefused(t *testing.T, cluster *controltest.Cluster) {
	var leader membership.ControllerReport
	cluster.WaitUntil("a controller leads", func() bool {
		for _, report := range cluster.GetStatus().Controllers {
			if report.Role == protocol.RoleLeader {
				leader = report
			}
		}
		return leader.Name != ""
	})
	cluster.StopController(leader.Name)
	cluster.StartController(leader.Name, restart)
	cluster.WaitForVoters(3)
	message := protocol.ChangeMessage{
		ChangeRequest: protocol.ChangeRequest{IsDemotionPaused: new(true), Apply: true},
		Leadership:    protocol.Leadership{Generation: leader.Epoch.GetGeneration(), RaftTerm: leader.RaftTerm},
	}
	var reply protocol.ChangeReply
	cluster.WaitUntil("the former leader decides", func() bool {
		var err error
		reply, err = protocol.Call[protocol.ChangeReply](t.Context(), cluster.Nodes["east-0"].Transport, leader.Name, protocol.MethodChange, time.Minute, message)
		return err == nil && reply.Refusal != protocol.RefusalUnavailable
	})
	if reply.Refusal != protocol.RefusalElection {
		t.Fatalf("reply=%+v, expected refusal=%s", reply, protocol.RefusalElection)
	}
	toggleDemotion(t, cluster)
}

// A cut link delivers the request after its sender has reported an unknown outcome, under the same leader.
func testChangePastItsDeadlineIsRefused(t *testing.T, cluster *controltest.Cluster) {
	var reply protocol.ChangeReply
	cluster.WaitUntil("a controller decides", func() bool {
		report := cluster.GetStatus().Controllers[0]
		if report.ClockMillis == 0 {
			return false
		}
		message := protocol.ChangeMessage{
			ChangeRequest: protocol.ChangeRequest{IsDemotionPaused: new(true), Apply: true}, DeadlineMillis: report.ClockMillis - 1,
		}
		var err error
		reply, err = protocol.Call[protocol.ChangeReply](t.Context(), cluster.Nodes["east-0"].Transport, report.Name, protocol.MethodChange, time.Minute, message)
		return err == nil && reply.Refusal != protocol.RefusalUnavailable
	})
	if reply.Refusal != protocol.RefusalElection {
		t.Fatalf("reply=%+v, expected refusal=%s", reply, protocol.RefusalElection)
	}
	toggleDemotion(t, cluster)
}
