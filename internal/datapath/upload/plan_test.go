package upload

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The maps have width 3, so a set of slots has three bits per region, and region 0 is on the right.
const (
	allCandidates = 0b111_111_111
	primaries     = 0b011_011_011
)

func TestChooseTargets(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 3)
	testCases := map[string]struct{ usable, expected clustermap.SlotSet }{
		"all usable":                 {allCandidates, primaries},
		"one primary down":           {0b111_110_111, 0b011_110_011},
		"two down in one region":     {0b111_100_111, 0b011_100_011},
		"one region down":            {0b000_111_111, 0b000_111_111},
		"one region and a node down": {0b000_110_111, 0},
		"one node in two regions":    {0b100_100_111, 0},
	}
	for name, testCase := range testCases {
		if actual := chooseTargets(clusterMap, 0, testCase.usable); actual != testCase.expected {
			t.Errorf("%s: actual=%09b, expected=%09b", name, actual, testCase.expected)
		}
	}
}

func TestPlanRoutes(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 3)
	testCases := map[string]struct {
		targets, responsive clustermap.SlotSet
		chunkIndex          int
		expected            []route
	}{
		"even chunk":           {primaries, primaries, 0, []route{{0, 0}, {1, 0}, {3, 1 << 4}, {6, 1 << 7}}},
		"odd chunk":            {primaries, primaries, 1, []route{{0, 0}, {1, 0}, {4, 1 << 3}, {7, 1 << 6}}},
		"three in a region":    {0b000_111_000, allCandidates, 2, []route{{5, 1<<3 | 1<<4}}},
		"silent forwarder":     {0b000_011_000, 0b000_010_000, 0, []route{{4, 1 << 3}}},
		"silent remote region": {0b000_011_000, 0, 1, []route{{4, 1 << 3}}},
	}
	for name, testCase := range testCases {
		actual := planRoutes(clusterMap, 0, 0, testCase.targets, testCase.responsive, testCase.chunkIndex)
		if !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: actual=%v, expected=%v", name, actual, testCase.expected)
		}
	}
}

func TestReplicaProgress(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 3)
	testCases := map[string]struct {
		stored, unreachable, full, silent, slow clustermap.SlotSet
		elapsed                                 time.Duration
		expected                                clustermap.SlotSet // The replacements.
		isBlocked                               bool               // The pending slots cannot make the video durable.
		isRefused                               bool
	}{
		"both links are full":  {stored: 0b000_000_011, elapsed: time.Hour},
		"one target is late":   {stored: 0b011_001_011, elapsed: time.Hour},
		"within grace period":  {stored: 0b001_001_011, elapsed: peer.LagTimeout - 1},
		"two targets are late": {stored: 0b001_001_011, elapsed: peer.LagTimeout, expected: 0b100_100_000},
		"late target needed":   {stored: 0b001_001_011, silent: 0b100_100_100, elapsed: time.Hour},
		"late region":          {stored: 0b000_011_011, elapsed: peer.LagTimeout, expected: 0b000_100_100},
		"silent region":        {stored: 0b000_011_011, silent: 0b111_000_000, expected: 0b000_100_100},
		"two silent regions":   {stored: 0b000_000_011, silent: 0b111_111_000},
		"silent forwarder":     {stored: 0b000_011_011, silent: 0b001_000_000, slow: 0b010_000_000, expected: 0b100_000_000},
		"untried slot first":   {stored: 0b000_011_011, unreachable: 0b011_000_000, expected: 0b100_000_000, isBlocked: true},
		"slow replacement needed": {
			stored: 0b000_011_011, silent: 0b011_000_100, slow: 0b100_000_000, expected: 0b100_000_000,
		},
		"dropped region": {
			stored: 0b000_011_011, unreachable: 0b011_000_000, slow: 0b011_000_000, expected: 0b000_100_100, isBlocked: true,
		},
		"second attempt": {
			stored: 0b001_001_011, unreachable: 0b010_010_000, silent: 0b100_100_000, expected: 0b010_010_000, isBlocked: true,
		},
		"candidates may reconnect": {
			stored: 0b000_011_011, unreachable: 0b011_000_000, silent: 0b111_100_000, elapsed: reconnectionTimeout - 1, isBlocked: true,
		},
		"candidates stay silent": {
			stored: 0b000_011_011, unreachable: 0b011_000_000, silent: 0b111_100_000, elapsed: reconnectionTimeout, isBlocked: true, isRefused: true,
		},
		"one region at the deadline": {stored: 0b000_000_011, unreachable: 0b011_011_000, elapsed: refusalDeadline, isBlocked: true, isRefused: true},
		"full disks":                 {stored: 0b000_000_011, full: 0b011_011_000, isBlocked: true, isRefused: true},
	}
	for name, testCase := range testCases {
		subject := newStoringMachine(clusterMap)
		for status, slots := range map[wire.Status]clustermap.SlotSet{
			wire.StatusOK: testCase.stored, wire.StatusUnreachable: testCase.unreachable, wire.StatusDiskFull: testCase.full,
		} {
			subject.answerSlots(slots, status, testStart)
		}
		subject.skipped = testCase.slow & subject.final.pending
		current := newConditions(testCase.elapsed)
		current.responsive &^= testCase.silent
		current.stalled = testCase.slow
		subject.handlePoll(current)
		actual, isRefused := subject.takeActions(current.now).replace, subject.phase == phaseFailed
		if actual != testCase.expected || isRefused != testCase.isRefused {
			t.Errorf("%s: replacements=%09b isRefused=%t, expected %+v", name, actual, isRefused, testCase)
		}
		// Without a responsive replacement, a blocked upload is then refused.
		current.now = current.now.Add(reconnectionTimeout)
		current.responsive &= subject.original
		subject.handlePoll(current)
		if isBlocked := subject.phase == phaseFailed; isBlocked != testCase.isBlocked {
			t.Errorf("%s: isBlocked=%t, expected %t", name, isBlocked, testCase.isBlocked)
		}
	}
}

func TestChooseSource(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 3)
	east, central, west := clusterMap.GetCellNodes(0, 0), clusterMap.GetCellNodes(0, 1), clusterMap.GetCellNodes(0, 2)
	for _, testCase := range []struct {
		sources  []clustermap.NodeIndex
		expected clustermap.NodeIndex
	}{
		{nil, clustermap.NoNode},
		{[]clustermap.NodeIndex{east[0], central[0], west[0]}, central[0]},
		{[]clustermap.NodeIndex{east[0], west[0]}, west[0]},
	} {
		if actual := chooseSource(clusterMap, testCase.sources, central[2]); actual != testCase.expected {
			t.Errorf("sources=%v: actual=%d, expected=%d", testCase.sources, actual, testCase.expected)
		}
	}
}

func TestUnreadyTargetsOfSlowUploadAreReplaced(t *testing.T) {
	subject, current := newStoringMachine(placementtest.CreateMap(t, 3, 3)), newConditions(refusalDeadline)
	subject.answerSlots(0b001_001_011, wire.StatusOK, current.now)
	subject.answerSlots(0b010_010_000, wire.StatusNotReady, current.now)
	subject.handlePoll(current)
	if replacements := subject.takeActions(current.now).replace; replacements != 0b100_100_000 || subject.phase != phaseStoring {
		t.Errorf("replacements=%09b phase=%d, expected two third candidates", replacements, subject.phase)
	}
}
