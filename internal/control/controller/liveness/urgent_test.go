package liveness

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
)

func TestGroupThatLacksTwoMachinesLosesOneOfThemEarly(t *testing.T) {
	const repairDelay, urgentDelay = 15 * time.Minute, 3 * time.Minute
	current := placementtest.CreateMap(t, 5, 7)
	current = current.Clone()
	current.Groups = current.Groups[:1]
	first, second := int(current.Groups[0].Slots[7].Node), int(current.Groups[0].Slots[0].Node)
	s := newSimulation(current, repairDelay)
	s.run(5*time.Minute, first)
	s.run(urgentDelay, first, second)
	s.checkDownNodes(t)
	s.run(step, first, second)
	s.checkDownNodes(t, first)
	s.run(repairDelay-urgentDelay-step, first, second)
	s.checkDownNodes(t, first)
	s.run(step, first, second)
	s.checkDownNodes(t, min(first, second), max(first, second))
}
