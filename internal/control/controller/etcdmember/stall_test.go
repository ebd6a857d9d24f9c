package etcdmember_test

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/control/controller/etcdmember"
)

func TestTimeWithoutQuorumIsNoStall(t *testing.T) {
	const outageDuration = 7 * time.Second // Above the stall timeout plus a probe interval.
	cluster, bootstrap, options := provisionMember(t)
	member, err := etcdmember.Bootstrap(options, "test", bootstrap.Controllers[:1])
	requireSuccess(t, err)
	stopAtEnd(t, member)
	commitNextEpoch(t, member, bootstrap)
	admission, err := member.Admit(t.Context(), bootstrap.Controllers[1])
	requireSuccess(t, err)
	peerOptions := buildOptions(t, cluster, bootstrap.Controllers[1].Name, bootstrap.Controllers)
	peer, err := etcdmember.Join(t.Context(), peerOptions, admission)
	requireSuccess(t, err)
	stopPeer := stopAtEnd(t, peer)
	cluster.WaitUntil("the peer votes", func() bool {
		_ = member.PromoteLearners(t.Context(), func(string) bool { return true }) // It fails until the peer has caught up.
		return !peer.GetStatus().IsLearner
	})

	stopPeer()
	var status etcdmember.Status
	hasLeader := func() bool {
		status = member.GetStatus()
		return status.Leader != "" || status.IsStalled
	}
	cluster.WaitUntil("the member has lost its quorum", func() bool { return !hasLeader() })
	time.Sleep(outageDuration)
	peer, err = etcdmember.Resume(peerOptions)
	requireSuccess(t, err)
	stopAtEnd(t, peer)
	cluster.WaitUntil("the member has a leader again", hasLeader)
	if status.IsStalled {
		t.Errorf("status=%+v after the election, expected no stall", status)
	}
}
