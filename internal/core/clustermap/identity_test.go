package clustermap_test

import (
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestIdentityStatusAndProposal(t *testing.T) {
	const ownID, otherID, current, pending, superseded = 7, 8, clustermap.IdentityCurrent, clustermap.IdentityPending, clustermap.IdentitySuperseded
	const replacement, first, upgraded = clustermap.OriginReplacement, clustermap.OriginFirst, clustermap.OriginUpgraded
	for name, testCase := range map[string]struct {
		isUnfinalized, isJoining bool
		diskID                   uint64
		diskEpoch, committedAt   clustermap.Epoch
		proposedAt               clustermap.Epoch
		origin                   clustermap.DiskOrigin
		expected                 clustermap.IdentityStatus
		expectedProposal         string
	}{
		"new cluster":                      {origin: first, expected: current, expectedProposal: "first"},
		"after the finalization":           {origin: upgraded, expected: current, expectedProposal: "first"},
		"before the finalization":          {isUnfinalized: true, origin: replacement, expected: current},
		"joining":                          {isJoining: true, origin: first, expected: pending},
		"replacement with its first map":   {origin: replacement, expected: pending, expectedProposal: "replacement"},
		"replacement":                      {diskID: otherID, diskEpoch: 3, origin: replacement, expected: pending, expectedProposal: "replacement"},
		"replacement with earlier claims":  {diskID: ownID, diskEpoch: 3, origin: replacement, expected: pending},
		"committed replacement":            {diskID: ownID, diskEpoch: 3, committedAt: 3, origin: replacement, expected: current},
		"first disks at their commit":      {diskID: ownID, diskEpoch: 3, origin: first, expected: current},
		"initialized again":                {diskID: ownID - 1, diskEpoch: 3, origin: first, expected: pending},
		"first disks after a replacement":  {diskID: otherID, diskEpoch: 3, origin: first, expected: superseded},
		"overtaken by a later replacement": {diskID: otherID, diskEpoch: 4, proposedAt: 3, origin: replacement, expected: superseded},
		"overtaken by an earlier one":      {diskID: ownID - 1, diskEpoch: 4, proposedAt: 3, origin: replacement, expected: pending, expectedProposal: "replacement"},
		"replacement with a slow clock":    {diskID: otherID, diskEpoch: 3, proposedAt: 4, origin: replacement, expected: pending, expectedProposal: "replacement"},
		"former process":                   {diskID: otherID, diskEpoch: 4, committedAt: 3, origin: first, expected: superseded},
		"former process without a commit":  {diskID: otherID, diskEpoch: 4, origin: upgraded, expected: superseded},
		"a recovery has lost the commit":   {diskID: otherID, diskEpoch: 3, committedAt: 4, origin: replacement, expected: pending, expectedProposal: "replacement"},
		"a recovery has lost every commit": {committedAt: 4, origin: first, expected: pending, expectedProposal: "replacement"},
	} {
		m := placementtest.CreateMap(t, 3, 3).Clone()
		m.Nodes[0].DiskID, m.Nodes[0].DiskEpoch, m.Nodes[0].IsJoining = testCase.diskID, testCase.diskEpoch, testCase.isJoining
		if testCase.isUnfinalized {
			m.FormatVersion = clustermap.FormatVersion3
		}
		identity := clustermap.DiskIdentity{ID: ownID, Origin: testCase.origin, CommittedAt: testCase.committedAt, ProposedAt: testCase.proposedAt}
		actualProposal := ""
		if proposal := m.ProposeIdentity(0, identity); proposal != nil {
			actualProposal = map[bool]string{false: "first", true: "replacement"}[proposal.IsReplacement]
		}
		if actual := m.GetIdentityStatus(0, identity); actual != testCase.expected || actualProposal != testCase.expectedProposal {
			t.Errorf("%s: status=%d proposal=%q, expected %d and %q", name, actual, actualProposal, testCase.expected, testCase.expectedProposal)
		}
	}
}

func TestCommitOfAReplacementRaisesOnlyTheVersionsOfItsGroups(t *testing.T) {
	created := placementtest.CreateMap(t, 3, 5)
	first := created.CommitIdentities(map[clustermap.NodeIndex]clustermap.IdentityProposal{0: {DiskID: 1}})
	proposals := map[clustermap.NodeIndex]clustermap.IdentityProposal{0: {DiskID: 1 << 63, ReplacedEpoch: first.Epoch, IsReplacement: true}}
	replaced, err := first.ApplyDelta(clustermap.EncodeDelta(first, first.CommitIdentities(proposals)))
	testsupport.RequireSuccess(t, err)
	if node := replaced.Nodes[0]; node.DiskID != 1<<63 || node.DiskEpoch != replaced.Epoch {
		t.Errorf("node=%+v at epoch=%d", node, replaced.Epoch)
	}
	for index, group := range replaced.Groups {
		isRaised, isOwn := group.Version == replaced.Epoch, slices.Contains(replaced.GetNodeGroups(0), uint32(index))
		if isRaised != isOwn || first.Groups[index].Version != created.Epoch {
			t.Errorf("group=%d isOwn=%t has version=%d, and had version=%d", index, isOwn, group.Version, first.Groups[index].Version)
		}
	}
	// A heartbeat of the former process, or one that is repeated, must not undo the commit.
	for _, outdated := range []clustermap.IdentityProposal{proposals[0], {DiskID: 1}, {DiskID: 1, ReplacedEpoch: replaced.Epoch}} {
		if replaced.CommitIdentities(map[clustermap.NodeIndex]clustermap.IdentityProposal{0: outdated}) != nil {
			t.Errorf("proposal=%+v was committed", outdated)
		}
	}
}

func TestRegistrationVoidsAnEarlierProposal(t *testing.T) {
	identity := clustermap.DiskIdentity{ID: 7, Origin: clustermap.OriginReplacement}
	before := placementtest.CreateMap(t, 3, 3)
	registered := before.Clone()
	registered.Nodes[0].DiskID = identity.ID
	if registered.AcceptsProposal(0, *before.ProposeIdentity(0, identity)) {
		t.Error("a proposal from before the registration is accepted")
	}
	if proposal := registered.ProposeIdentity(0, identity); proposal == nil || !registered.AcceptsProposal(0, *proposal) {
		t.Errorf("proposal=%+v under the registration is not accepted", proposal)
	}
}
