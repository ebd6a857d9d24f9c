package deletion

import (
	"context"
	"slices"

	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A visibility record that hides a video travels in the log of deletions, and shares its cursors, gaps and histories.
// It is no deletion: IsDeleted and Options.Store never see it. A record that hides nothing is not announced, because a
// node that refuses a video repeats its lookup.

// PublishRecords takes accepted records. It purges the hidden videos from this node's memory, and announces them.
func (feed *Feed) PublishRecords(records []visibility.Record) { feed.logRecords(records, nil) }

// AnnounceRecords sends the hidden ones of records to the neighbors without batchDelay. awaitNeighbors returns once they
// have answered, or after neighborTimeout, so that the announcement outlives a crash of this node and of every candidate.
func (feed *Feed) AnnounceRecords(ctx context.Context, records []visibility.Record) (awaitNeighbors func()) {
	hidden := slices.DeleteFunc(slices.Clone(records), func(record visibility.Record) bool { return !record.IsHidden() })
	if len(hidden) == 0 {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, neighborTimeout)
	replies := feed.broadcastAnnouncement(ctx, &wire.Announcement{Hidden: hidden})
	return func() {
		defer cancel()
		for range replies {
		}
	}
}

// logRecords is PublishRecords for records that have passed hopCounts nodes.
func (feed *Feed) logRecords(records []visibility.Record, hopCounts []byte) {
	if len(records) == 0 {
		return
	}
	feed.mutex.Lock()
	newRecords := feed.log.addRecords(records, hopCounts)
	feed.mutex.Unlock()
	// A record that another goroutine has logged may not be applied yet, so all of them are.
	feed.applyRecords(records)
	if len(newRecords) > 0 {
		feed.storeRecords(newRecords) // Guard: CandidateStoresAnnouncement.
		feed.trigger.Fire()
	}
}

// applyHistoryRecords takes the records of a copied history. It overwrites its argument.
func (feed *Feed) applyHistoryRecords(records []visibility.Record) {
	feed.mutex.Lock()
	newRecords := feed.history.copied.addRecords(slices.DeleteFunc(records, feed.log.containsRecord), nil)
	feed.mutex.Unlock()
	feed.applyRecords(newRecords)
	feed.storeRecords(newRecords)
}

// applyRecords merges records into the table of package freshness, and then purges each video that is hidden. A fetch
// that the purge misses finds the record in that table.
func (feed *Feed) applyRecords(records []visibility.Record) {
	for _, record := range records {
		feed.Freshness.UpdateState(func(state *freshness.State) { state.MergeRecord(record) })
		if feed.Freshness.IsHidden(record.ID) { // Guards: HidingEvictsCache, HidingCancelsFetch.
			feed.Purge(record.ID)
		}
	}
}

// storeRecords passes on the records of which this node is a candidate. It overwrites its argument.
func (feed *Feed) storeRecords(records []visibility.Record) {
	view := feed.Network.GetView()
	records = slices.DeleteFunc(records, func(record visibility.Record) bool {
		return !view.IsCandidate(record.ID.GetGroup(), view.Self)
	})
	if len(records) > 0 && feed.MergeRecords != nil {
		feed.MergeRecords(records)
	}
}

// StoreLoggedRecords must follow a map that changes this node's slots. A record is announced once, and before it is
// durable, so a new candidate's first round can miss it.
func (feed *Feed) StoreLoggedRecords() {
	var records []visibility.Record
	feed.mutex.RLock()
	for _, log := range [...]*deletionLog{feed.history.copied, feed.log} {
		for index := range log.entries {
			if record := log.entries[index].record; record != nil {
				records = append(records, *record)
			}
		}
	}
	feed.mutex.RUnlock()
	feed.storeRecords(records)
}
