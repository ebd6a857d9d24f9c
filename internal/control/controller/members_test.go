package controller

import (
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func describeLocation(name, machine, address string) protocol.NodeAddresses {
	return protocol.NodeAddresses{Name: name, Machine: machine, Address: address, URL: "http://new.invalid:1", AdminURL: "http://new.invalid:2"}
}

func newAddressRequest(nodes ...protocol.NodeAddresses) (request protocol.ChangeRequest) {
	request.SetAddresses = nodes
	return request
}

func TestInvalidMemberChangesAreRefused(t *testing.T) {
	current := membershiptest.CreateMap(t, 5)
	current.Controllers = current.Controllers[1:]
	newAddition := func(name, region, address, peerURL string) (request protocol.ChangeRequest) {
		request.AddController = &protocol.ControllerSpec{Name: name, Region: region, Address: address, PeerURL: peerURL}
		return request
	}
	newMove := func(name, region string) (request protocol.ChangeRequest) {
		request.MoveController = newAddition(name, region, "new:1", "https://new:2").AddController
		return request
	}
	validLocation := describeLocation("east-0", "new", "new:1")
	for expectedText, request := range map[string]protocol.ChangeRequest{
		"both hold slots of one placement group": newAddressRequest(describeLocation("east-0", "EAST-1.", "new:1")),
		`machine "new" has node "east-1"`:        newAddressRequest(validLocation, describeLocation("east-1", "new", "new:2")),
		`is on the host of node "east-1"`:        newAddressRequest(describeLocation("east-0", "east-0", "East-1.invalid.:9")),
		`belongs to controller "east-contr`:      newAddressRequest(describeLocation("east-0", "east-0", "east-controller-1.invalid:7002")),
		`"0.0.0.0:1": expected HOST:PORT`:        newAddressRequest(describeLocation("east-0", "new", "0.0.0.0:1")),
		"machine is empty":                       newAddressRequest(describeLocation("east-0", " ", "new:1")),
		`"north-0" is not in the cluster map`:    newAddressRequest(describeLocation("north-0", "new", "new:1")),
		`"east-0" is named twice`:                newAddressRequest(validLocation, validLocation),
		"coralreel cluster drain":                {SetWeights: map[string]uint32{"east-0": 0}},
		"is named twice":                         {SetWeights: map[string]uint32{"east-0": 1, "EAST-0": 2}},
		"cannot be combined":                     {Grow: true, MemberChange: newAddressRequest(validLocation).MemberChange},
		"is the last one of region=east":         {MemberChange: protocol.MemberChange{RemoveController: " East-Controller-1"}},
		`"east-0" is not in the cluster map`:     {MemberChange: protocol.MemberChange{RemoveController: "east-0"}},
		"is empty or not unique":                 newAddition("east-0", "east", "new:1", "https://new:2"),
		"a name has 1 to 64":                     newAddition("a b", "east", "new:1", "https://new:2"),
		`region="north"`:                         newAddition("new", "north", "new:1", "https://new:2"),
		"expected https://HOST:PORT":             newAddition("new", "east", "new:1", "http://new:2"),
		`belongs to node "east-0"`:               newAddition("new", "east", "east-0.invalid:7002", "https://new:2"),
		`belongs to controller "west-contr`:      newAddition("new", "east", "new:1", "https://west-controller-0.invalid:7003"),
		"move-controller":                        newAddition("east-controller-1", "east", "new:1", "https://new:2"),
		"cannot leave region=east":               newMove("east-controller-1", "west"),
		`"new" is not in the cluster map`:        newMove("new", "west"),
	} {
		if _, _, err := planChange(current, request, &pollRound{}); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("err=%v, expectedText=%q", err, expectedText)
		}
	}
}

func TestNodesSwapMachinesAndKeepTheirSlots(t *testing.T) {
	current := membershiptest.CreateMap(t, 5)
	request := newAddressRequest(
		describeLocation(" EAST-0 ", "east-1", "east-1.invalid:7002"), describeLocation("east-1", "east-0", "east-0.invalid:7002"))
	next, plan, err := planChange(current, request, &pollRound{})
	testsupport.RequireSuccess(t, err)
	expectedChange := protocol.FieldChange{Name: "east-0", Field: "machine", OldValue: "east-0", NewValue: "east-1"}
	if !slices.Contains(plan.ChangedFields, expectedChange) || !slices.Equal(next.GetNodeGroups(0), current.GetNodeGroups(0)) {
		t.Errorf("plan=%+v, expectedChange=%+v and no move", plan, expectedChange)
	}
	if repeated, _, err := planChange(next, request, &pollRound{}); repeated != next {
		t.Errorf("a repetition changed the map: err=%v", err)
	}
}

func TestSlotsFollowChangedWeight(t *testing.T) {
	current := membershiptest.CreateMap(t, 24)
	next, plan, err := planChange(current, protocol.ChangeRequest{SetWeights: map[string]uint32{"East-0": 200, "east-1": 50}}, &pollRound{})
	testsupport.RequireSuccess(t, err)
	if len(plan.ChangedFields) != 2 || plan.MoveCount == 0 {
		t.Fatalf("plan=%+v, expected two weights and moves", plan)
	}
	for isMoving := true; isMoving; {
		var ends []placement.MoveEnd
		for index, group := range next.Groups {
			for slot := range group.Slots {
				ends = append(ends, placement.MoveEnd{Group: uint32(index), Slot: slot, Version: group.Version})
			}
		}
		next, _ = placement.EndMoves(next, ends)
		continuation, err := placement.PlanChange(next, placement.Change{})
		testsupport.RequireSuccess(t, err)
		next = continuation.Map
		isMoving = !continuation.IsEmpty()
	}
	const regionWeight = 22*100 + 200 + 50
	for index, node := range next.Nodes[:24] {
		expectedCount := len(next.Groups) * next.UploadWidth * int(node.Weight) / regionWeight
		if slotCount := len(next.GetNodeGroups(clustermap.NodeIndex(index))); slotCount < expectedCount-2 || slotCount > expectedCount+2 {
			t.Errorf("node=%s weight=%d slotCount=%d expectedCount=%d", node.Name, node.Weight, slotCount, expectedCount)
		}
	}
}

// Each letter is a controller. An upper-case one has moved.
func TestQuorumMustSurviveControllerChange(t *testing.T) {
	createMap := func(letters string) *clustermap.Map {
		created := &clustermap.Map{}
		for letter := range strings.SplitSeq(letters, "") {
			created.Controllers = append(created.Controllers, clustermap.Controller{Name: strings.ToLower(letter), PeerURL: letter})
		}
		return created
	}
	for _, testCase := range []struct {
		current, next, voters, running string
		isAllowed                      bool
	}{
		{"abc", "abcd", "abc", "abc", true},
		{"abc", "abcd", "abc", "ab", false},
		{"abcd", "abcde", "abc", "abc", true},
		{"abcde", "abcdef", "abc", "abc", false},
		{"abc", "abC", "abc", "ab", true},
		{"abc", "aBc", "abc", "ab", false},
		{"abc", "aBc", "a", "a", true}, // after a recovery
		{"abc", "Abc", "a", "abc", false},
		{"abcd", "abc", "abcd", "abc", true},
		{"abcd", "abc", "abcd", "abd", false},
		{"abcd", "abc", "abc", "ab", true}, // d has never started
		{"abcde", "abcd", "abcde", "abc", true},
		{"abcde", "abde", "abc", "abc", false}, // d and e have never started
		{"abcde", "abCde", "abc", "ab", false},
		{"abcde", "abcd", "a", "a", true},
	} {
		replies := map[string]pollReply{}
		for name := range strings.SplitSeq(testCase.running, "") {
			replies[name] = pollReply{HasLeader: true}
		}
		err := checkQuorumSurvives(createMap(testCase.current), createMap(testCase.next), strings.Split(testCase.voters, ""), replies)
		if (err == nil) != testCase.isAllowed {
			t.Errorf("testCase=%+v: err=%v", testCase, err)
		}
	}
}

func TestOnlyRoundsWithReachableLeaderCountAsExclusion(t *testing.T) {
	round := &pollRound{}
	runRounds := func(roundCount int, self, peer pollReply, expectsExclusion bool) {
		t.Helper()
		for range roundCount {
			previous := round
			round = &pollRound{replies: map[string]pollReply{"self": self, "peer": peer}}
			round.updateExclusion(previous, "self")
		}
		if round.isExcluded() != expectsExclusion {
			t.Errorf("excludedRoundCount=%d expectsExclusion=%t", round.excludedRoundCount, expectsExclusion)
		}
	}
	leader := pollReply{IsLeader: true, HasLeader: true}
	runRounds(2*exclusionRoundCount, pollReply{}, pollReply{}, false)
	runRounds(exclusionRoundCount-1, pollReply{}, leader, false)
	runRounds(1, pollReply{}, leader, true)
	runRounds(1, pollReply{HasLeader: true}, leader, false)
}
