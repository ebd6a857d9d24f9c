package index

import (
	"errors"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/s3/index/election"
)

func TestLeasesThatAreNeverRenewedFailReadiness(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "text")
		reader := f.openReader(f.openDatabase())
		requireSuccess(t, f.Close())
		for _, step := range []struct {
			leaseAge  time.Duration
			isStalled bool
		}{
			{0, false},
			{election.LeaseDuration, false}, // The writer has died, and another claims the lease.
			{election.LeaseRenewalPeriod, false},
			{readTimeout, false},
			{readTimeout, true},
			{readTimeout, true},
			{election.LeaseRenewalPeriod, false},
		} {
			time.Sleep(step.leaseAge)
			requireSuccess(t, reader.pollHead(t.Context()))
			_, err := reader.database.Execute(t.Context(), "UPDATE s3_head SET writer_id = 2, renewal_count = renewal_count + 1")
			requireSuccess(t, errors.Join(err, reader.pollHead(t.Context())))
			requireEqual(t, "isStalled", errors.Is(reader.CheckReadiness(t.Context()), errStalledCommits), step.isStalled)
		}
	})
}
