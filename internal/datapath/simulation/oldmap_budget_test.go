package simulation

import (
	"slices"
	"testing"
	"time"
)

// The nodes without a slot fail before the upload, so the video loses exactly a region plus two machines. No rule against
// an old map may block this read: see journal/bugs/deletion/old-map-served-deleted.md.
func TestVideoUploadedAfterFailuresSurvivesBudgetAndRestart(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		holders := cluster.getHolders(0, 1, 2, 3, 4, 5, 6, 7, 8)
		cluster.waitUntilReady()
		cluster.withLock(func() { cluster.isControllerDown = true })
		cluster.crashNodes(cluster.selectNodes(func(member *node) bool { return !slices.Contains(holders, member) })...)
		subject, err := cluster.uploadVideo(holders[0], 1, smallVideoBytes)
		cluster.requireSuccess(err)
		time.Sleep(5 * time.Second)
		cluster.crashNodes(holders...)
		cluster.startNodes(holders[:4]...)
		time.Sleep(time.Minute)
		cluster.requireSuccess(cluster.readVideo(holders[0], subject))
	})
}
