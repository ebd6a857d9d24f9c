package controller

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
)

// An unreachable successor of the base map may have registered the node, and moved the slot.
func TestRecoveredMapProvesNoFirstStartAndNoFirstHolder(t *testing.T) {
	base := placementtest.CreateMap(t, 3, 3).Clone()
	base.Nodes[0].IsUnregistered, base.Groups[0].UnmovedSlots = true, 1
	if recovered := createRecoveredMap(base, 1); recovered.Nodes[0].IsUnregistered || recovered.Groups[0].GetUnmovedSlots() != 0 {
		t.Errorf("node=%+v group=%+v", recovered.Nodes[0], recovered.Groups[0])
	}
}
