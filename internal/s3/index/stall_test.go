package index

import (
	"errors"
	"testing"
)

func TestLeasesThatAreNeverRenewedFailReadiness(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "text")
		const otherWriterID = 2
		// A winner's claim increments the count once, and so does each of its renewals.
		for increment, isStalled := range map[int64]bool{1: true, 2: false} {
			reader := f.openReader(f.openDatabase())
			requireSuccess(t, reader.CheckReadiness(t.Context()))
			w := newWriter(reader.Index)
			for _, renewalCount := range []int64{10, 10 + increment} {
				isElected, err := w.claimLease(t.Context(), lease{otherWriterID, renewalCount})
				requireSuccess(t, err)
				requireEqual(t, "isElected", isElected, false)
			}
			requireEqual(t, "isStalled", errors.Is(reader.CheckReadiness(t.Context()), errStalledCommits), isStalled)
		}
	})
}
