package index

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/index/election"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// A former primary that has lost its synchronous standbys answers every poll, and ends no commit. Its markers stay
// valid until a gateway takes over on the new primary, so the gateways have to leave it because of its commits.

const (
	// A change of the lease is stalled after stallTimeout. A claim lasts longer, for readTimeout.
	stallTimeout = 4 * time.Second
	// stallValidity outlasts the time between two stalled claims.
	stallValidity = election.LeaseDuration + 2*readTimeout
)

var errStalledCommits = errors.New("the primary database ends no commit: it may lack a synchronous standby")

// commitStall is the last time at which a server has left a change of the lease unanswered.
type commitStall struct {
	serverID   int64
	observedAt time.Time
}

// watchCommit looks for another primary after each stallTimeout, until the returned function is called.
func (x *Index) watchCommit(ctx context.Context) (stop func()) {
	serverID, hostIndex := x.getHead().serverID, sqldb.GetActiveHost(x.database)
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for wait.Sleep(ctx, stallTimeout) {
			x.lastStall.Store(&commitStall{serverID, time.Now()})
			// The search may outlast the statement, because each silent host delays it.
			x.goroutines.Go(func() {
				searchContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), stallValidity)
				defer cancel()
				if sqldb.SwitchToOtherPrimary(searchContext, x.database, hostIndex) {
					x.options.Logger.Warn("switched to another primary database", "error", errStalledCommits)
				}
			})
		}
	})
	return func() {
		cancel()
		watcher.Wait()
	}
}

// CheckReadiness is CheckHealth, but also fails while the primary ends no commit. Reads then still succeed.
func (x *Index) CheckReadiness(ctx context.Context) error {
	if err := x.CheckHealth(ctx); err != nil {
		return err
	}
	stall := x.lastStall.Load()
	hasOwnStall := stall != nil && stall.serverID == x.validation.Load().version.serverID && time.Since(stall.observedAt) < stallValidity
	if hasOwnStall || x.getElection().HasOnlyCanceledClaims() {
		return wrapUnavailable(errStalledCommits)
	}
	return nil
}
