//go:build external

package e2e

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

func TestRemovalOfStoppedNodeBeyondFaultBudget(t *testing.T) {
	c := startCluster(t, 4, 3, "repair.delay=1h")
	c.uploadVideos(4, 1000)
	for _, node := range c.getNodes("west", "east", "central-0") {
		c.runDev("kill", node.Name)
	}
	// The controllers' own check refuses even a plan until the last heartbeat of east-0 has expired.
	c.waitUntil(func() error {
		for _, controller := range c.getStatus().ControlPlane.Controllers {
			if slices.Contains(controller.SilentNodes, "east-0") {
				_, err := c.tryCommand("cluster", "remove", "east-0", "--accept-data-loss")
				return err
			}
		}
		return errors.New("node=east-0 is not silent")
	})
	_, err := c.tryCommand("cluster", "remove", "east-0", "--yes")
	c.expect(err != nil && strings.Contains(err.Error(), "could lose videos"), "err=%v, expected a refusal", err)
	plan := c.applyChange("remove", "east-0", "--accept-data-loss")
	c.expect(plan.IsApplied && plan.NextEpoch > plan.Epoch, "plan=%+v, expected an applied change", plan)
}
