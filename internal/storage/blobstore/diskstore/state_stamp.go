package diskstore

import (
	"sync/atomic"

	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
)

// stampCounter counts a volume's commits of tombstones.
type stampCounter struct {
	commitCount        atomic.Uint64
	stampedCommitCount uint64 // guarded by nodeState.mutex
}

// renewStamp rewrites the state file of a member that has committed a tombstone. A backup without that tombstone then has an
// older DocumentStamp, and is detected even if it is restored in place. Concurrent calls share one write.
func (state *nodeState) renewStamp(member *volume) {
	commitCount := member.stamp.commitCount.Add(1)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if member.stamp.stampedCommitCount >= commitCount || state.isTokenUnsaved.Load() {
		return
	}
	member.stamp.stampedCommitCount = member.stamp.commitCount.Load()
	document := state.document.Load()
	// The tombstone is durable, so a full or stalled disk must not fail the delete. The next SetValue renews the stamp.
	_ = diskmonitor.WaitUnlessStalled(member.stateWriter.Submit(func() { _ = state.writeCopy(member, document) }), member.checkWritable)
}
