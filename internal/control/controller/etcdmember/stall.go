package etcdmember

import (
	"context"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

// etcd learns of a new leader in the goroutine that writes its log. While a stalled disk blocks that goroutine,
// the member names its last leader indefinitely. A linearizable read needs the same goroutine, and a quorum.
const (
	probeInterval = time.Second
	// stallTimeout is how long probes must fail before the member's view of Raft counts as outdated.
	stallTimeout = 5 * time.Second
)

// runProbes ends when the member stops.
func (m *Member) runProbes() {
	for ctx := m.client.Ctx(); wait.SleepUntilTick(ctx, probeInterval); {
		m.probeStartedAt.CompareAndSwap(nil, new(time.Now()))
		probeContext, cancel := context.WithTimeout(ctx, time.Hour)
		if _, err := m.ReadEpoch(probeContext); err == nil {
			m.probeStartedAt.Store(nil)
		}
		cancel()
	}
}

// excludeLeaderlessTime restarts stallTimeout while etcd names no leader, because no probe can succeed then.
func (m *Member) excludeLeaderlessTime() {
	for wait.SleepUntilTick(m.client.Ctx(), probeInterval) {
		if m.server.Leader() == 0 {
			m.probeStartedAt.Store(new(time.Now()))
		}
	}
}

func (m *Member) isProbeOverdue() bool {
	startedAt := m.probeStartedAt.Load()
	return startedAt != nil && time.Since(*startedAt) > stallTimeout
}
