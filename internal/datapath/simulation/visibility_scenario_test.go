package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// shortRetention has ended when createDueVideo returns.
const shortRetention = time.Second

var expireChange = visibility.Change{Operation: visibility.Expire}

// Two durable sets of slots that share only slot 0.
func listFirstSlots() []int  { return []int{0, 1, 3, 4, 6} }
func listSecondSlots() []int { return []int{0, 2, 5, 7, 8} }

// voteRule restricts the messages of one coordinator.
type voteRule struct {
	coordinator *node
	// prepareSlots and acceptSlots get that phase's request. Nil means all slots.
	prepareSlots, acceptSlots []int
	acceptDelay               time.Duration
}

// isRecordSpread reports whether a step gives a node records other than by an accept.
func isRecordSpread(current step) bool {
	return isRequest(current, wire.PullVisibility) || isDeletionTransfer(current, []*node{current.process.node})
}

// restrictVotes lets records travel only in the requests of nodes without a slot, and applies rules to those. So no
// candidate starts an expiry, and each keeps exactly the records that it has voted for.
func (cluster *cluster) restrictVotes(rules ...voteRule) {
	cluster.setInterceptor(func(current step) error {
		if isRecordSpread(current) {
			return errInjected
		}
		return cluster.applyVoteRules(current, rules...)
	})
}

func (cluster *cluster) applyVoteRules(current step, rules ...voteRule) error {
	isAccept := isRequest(current, wire.AcceptVisibility)
	if !isAccept && !isRequest(current, wire.PrepareVisibility) {
		return nil
	}
	currentMap := cluster.getMap()
	if _, isHolder := currentMap.FindSlot(0, current.caller.index); isHolder {
		return errInjected
	}
	slot, _ := currentMap.FindSlot(0, current.process.index)
	for _, rule := range rules {
		if rule.coordinator != current.caller.node {
			continue
		}
		slots := rule.prepareSlots
		if isAccept {
			slots = rule.acceptSlots
			time.Sleep(rule.acceptDelay)
		}
		if slots != nil && !slices.Contains(slots, slot) {
			return errInjected
		}
	}
	return nil
}

func newVoteRule(coordinator *node, slots []int) voteRule {
	return voteRule{coordinator: coordinator, prepareSlots: slots, acceptSlots: slots}
}

// createDueVideo returns a deleted video whose retention has ended, and that no candidate can expire until the next interceptor.
func (cluster *cluster) createDueVideo() *video {
	created := cluster.createHotVideo()
	cluster.restrictVotes()
	cluster.requireChange(cluster.getSpareNode(0), created, newDeleteChange(shortRetention))
	time.Sleep(2 * shortRetention)
	return created
}

func (cluster *cluster) requireChange(gateway *node, subject *video, change visibility.Change) {
	if err := cluster.changeVisibility(gateway, subject, change); err != nil {
		cluster.fail(subject, "gateway=%s failed operation=%s: %v", gateway.name, change.Operation, err)
	}
}

func (cluster *cluster) requireFailedChange(gateway *node, subject *video, change visibility.Change, expectedErr error) {
	if err := cluster.changeVisibility(gateway, subject, change); !errors.Is(err, expectedErr) {
		cluster.fail(subject, "operation=%s returned err=%v, expected %v", change.Operation, err, expectedErr)
	}
}

// tryExpiry runs an expiry on coordinator. The oracle judges any tombstone that it writes.
func (cluster *cluster) tryExpiry(coordinator *node, subject *video) {
	_ = cluster.sendChange(coordinator, subject, expireChange)
}

// requireReadOutcome reads subject through all of gateways at once, or without any through every running node.
func (cluster *cluster) requireReadOutcome(subject *video, expectedErr error, gateways ...*node) {
	if len(gateways) == 0 {
		gateways = cluster.listRunningNodes()
	}
	_ = checkConcurrently(gateways, func(gateway *node) error { // Each failure is a violation.
		if err := cluster.readVideo(gateway, subject); !errors.Is(err, expectedErr) {
			cluster.fail(subject, "a read through gateway=%s returned err=%v, expected %v", gateway.name, err, expectedErr)
		}
		return nil
	})
}

// finishWithOutcome is finishScenario, after which every node must answer a read of subject with expectedErr.
func (cluster *cluster) finishWithOutcome(subject *video, expectedErr error) {
	cluster.setInterceptor(nil)
	time.Sleep(deletionDelay)
	cluster.finishScenario()
	cluster.requireReadOutcome(subject, expectedErr)
}

func (cluster *cluster) getVisibilityRecord(member *node, subject *video) visibility.Record {
	return cluster.getProcess(member).dataPath.Visibility.GetRecord(subject.id)
}

func (cluster *cluster) mergeVisibilityRecord(member *node, record visibility.Record) {
	cluster.getProcess(member).dataPath.Visibility.MergeAnnounced([]visibility.Record{record})
}
