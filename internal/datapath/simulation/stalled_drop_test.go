package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
)

// A drop that outlasts its slot list fences the group on that one holder. See journal/bugs/deletion/stalled-drop-blocked-group.md.
func TestStalledDropKeepsNoRestartedHolderFromServing(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cold, subject := cluster.createColdVideo(), cluster.createHotVideo()
		stalled, gateway := cluster.getHolder(0), cluster.getHolder(3)
		cluster.delaySteps(time.Minute, func(current step) bool {
			return isWrite(current, stalled) && current.write.Operation == memorystore.OperationDrop
		})
		go func() { _ = cluster.demoteVideo(gateway, subject) }()
		time.Sleep(5 * time.Second)
		cluster.drainNodes(cluster.getHolder(1))
		time.Sleep(2 * time.Second)
		if _, err := cluster.getProcess(stalled).dataPath.Local.GetEntry(subject.id); err == nil {
			t.Errorf("holder=%s has no drop in progress", stalled.name)
		}
		others := cluster.selectNodes(func(member *node) bool { return member != stalled })
		cluster.crashNodes(others...)
		cluster.startNodes(others...)
		time.Sleep(10 * time.Second)
		cluster.requireSuccess(cluster.readVideo(gateway, cold))
	})
}
