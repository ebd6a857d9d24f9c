package placement

import (
	"fmt"
	"strings"
	"testing"
)

// Each machine has two nodes. After the removal, the only machine without a slot of the group would be that of the draining node.
func TestRemovalOfReceiverWithoutSpareMachineIsRefused(t *testing.T) {
	f := fleet{3, 6, 2, false}
	replacement := Change{Remove: []string{"east-0"}, Add: f.buildNodes("east", 6, 1)}
	replacing := applyChange(t, f.createMap(t), replacement).Map
	if _, err := PlanChange(replacing, Change{Remove: []string{replacement.Add[0].Name}}); err == nil || !strings.Contains(err.Error(), "add 1 more") {
		t.Fatalf("removal of the replacement: err=%v, expected a refusal that asks for one machine", err)
	}
	replaced, _ := completeChange(t, replacing, Change{})
	draining := applyChange(t, replaced.Map, Change{Drain: []string{"east-2"}}).Map
	removal := Change{Remove: []string{"east-1"}}
	if _, err := PlanChange(draining, removal); err == nil || !strings.Contains(err.Error(), "add 1 more") {
		t.Fatalf("err=%v, expected a refusal that asks for one machine", err)
	}
	extended := applyChange(t, draining, Change{Add: f.buildNodes("east", 8, 1)}).Map
	final, _ := completeChange(t, extended, removal)
	removed, _ := final.Map.FindNode("east-1")
	if groups := final.Map.GetNodeGroups(removed); len(groups) > 0 {
		t.Errorf("the removed node is listed in groups=%v", groups)
	}
}

// The other node of a removed receiver's machine can take its slot.
func TestRemovalOfReceiverWithActiveSiblingIsAccepted(t *testing.T) {
	removing := applyChange(t, fleet{3, 8, 2, false}.createMap(t), Change{Remove: []string{"east-0"}})
	receiver := removing.Moves[0].To
	final, _ := completeChange(t, removing.Map, Change{Remove: []string{removing.Map.Nodes[receiver].Name}})
	if groups := final.Map.GetNodeGroups(receiver); len(groups) > 0 {
		t.Errorf("the removed node is listed in groups=%v", groups)
	}
}

// A move whose receiver goes down returns its slot to the draining node, which then needs a spare machine again.
func TestAcceptedDrainsEndAfterOutageOfReceiver(t *testing.T) {
	const nodeCount = 7 // Three machines of two nodes, and one of one.
	initial := fleet{3, nodeCount, 2, false}.createMap(t)
	acceptedCount := 0
	for sequence := range nodeCount * nodeCount * nodeCount {
		first, second, down := fmt.Sprint("east-", sequence%nodeCount), fmt.Sprint("east-", sequence/nodeCount%nodeCount), fmt.Sprint("east-", sequence/nodeCount/nodeCount)
		draining, err := PlanChange(applyChange(t, initial, Change{Drain: []string{first}}).Map, Change{Drain: []string{second}})
		if err != nil {
			if !strings.Contains(err.Error(), "add 1 more") {
				t.Fatalf("first=%s second=%s err=%v, expected a refusal that asks for one machine", first, second, err)
			}
			continue
		}
		acceptedCount++
		outage := applyChange(t, draining.Map, Change{MarkDown: []string{down}}).Map
		final, _ := completeChange(t, outage, Change{MarkUp: []string{down}})
		for _, name := range []string{first, second} {
			if drained, _ := final.Map.FindNode(name); len(final.Map.GetNodeGroups(drained)) > 0 {
				t.Fatalf("first=%s second=%s down=%s: node=%s still has slots", first, second, down, name)
			}
		}
	}
	if acceptedCount == 0 {
		t.Error("every second drain was refused")
	}
}
