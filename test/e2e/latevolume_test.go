package e2e

import "testing"

func TestLateVolumeKeepsTheMapAfterTheOthersFail(t *testing.T) {
	c := startCluster(t, 3, 3)
	c.runDev("kill", "east-1")
	c.runDev("disk", "stalled", "east-1", "--class", "capacity")
	c.runDev("restart", "east-1")
	c.waitForFailedVolumes(1)
	c.runDev("disk", "healthy", "east-1")
	c.waitForFailedVolumes(0)
	c.runDev("disk", "dead", "east-1", "--class", "fast")
	c.changeCluster([]string{"east-1"}, "pause-demotion")
}
