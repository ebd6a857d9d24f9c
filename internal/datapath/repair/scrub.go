package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

const (
	// scrubCursorName holds the binary ID of the last verified video, so that restarts do not starve
	// the end of the cycle.
	scrubCursorName    = blobstore.ScrubValueName
	cursorSaveInterval = 10 * time.Minute
	// scrubCycleShare finishes a cycle early, which leaves a margin for downtime and growth.
	scrubCycleShare = 0.75
	maxScrubPage    = 1024
)

// SetScrubInterval replaces ScrubInterval. The cycle continues from its cursor.
func (repairer *Repairer) SetScrubInterval(interval time.Duration) {
	repairer.scrubIntervalOverride.Store(int64(interval))
	repairer.scrubTrigger.Fire()
}

func (repairer *Repairer) getScrubInterval() time.Duration {
	return cmp.Or(time.Duration(repairer.scrubIntervalOverride.Load()), repairer.ScrubInterval)
}

// waitForScrubTick also returns after SetScrubInterval. It reports whether ctx is still active.
func (repairer *Repairer) waitForScrubTick(ctx context.Context) bool {
	period := min(max(repairer.getScrubInterval()/32, 10*time.Millisecond), 10*time.Second)
	return repairer.scrubTrigger.Wait(ctx, wait.GetTimeUntilTick(period))
}

// runScrub verifies the records in ID order, at the even pace that covers all within ScrubInterval.
// The store reports each corrupt record as lost, which starts its repair.
func (repairer *Repairer) runScrub(ctx context.Context) {
	store := repairer.Local.Blobs
	var cursor videoid.ID
	if value, _ := store.GetValue(scrubCursorName); len(value) == len(cursor) { // Without it, the cycle starts again.
		cursor = videoid.ID(value)
	}
	credit, tickedAt, savedAt := 0.0, time.Now(), time.Now()
	for repairer.waitForScrubTick(ctx) {
		interval := repairer.getScrubInterval()
		usage := store.GetUsage()
		// At least the number of videos here. A commit marker without a fragment awaits repair, and is rare.
		recordCount := float64(usage.ReplicaCount + usage.FragmentCount + usage.TombstoneCount)
		credit = min(credit+recordCount*float64(time.Since(tickedAt))/(scrubCycleShare*float64(interval)), recordCount)
		tickedAt = time.Now()
		for credit >= 1 && ctx.Err() == nil {
			if repairer.getScrubInterval() != interval {
				credit = 0 // The credit of a short interval can be a whole cycle.
				break
			}
			next, verifiedCount, err := repairer.scrubPage(cursor, min(int(credit), maxScrubPage))
			if cursor, credit = next, credit-float64(verifiedCount); err != nil {
				repairer.Logger.Warn("the scrubber will retry", "error", err)
			}
			if err != nil || verifiedCount == 0 {
				break
			}
		}
		if time.Since(savedAt) > cursorSaveInterval {
			savedAt = time.Now()
			_ = store.SetValue(scrubCursorName, cursor[:]) // A failure only repeats some work.
		}
	}
}

// scrubPage verifies up to limit videos after cursor. At the end it returns the zero ID and no count.
// After an error, next precedes the first video that was not verified.
func (repairer *Repairer) scrubPage(cursor videoid.ID, limit int) (next videoid.ID, verifiedCount int, err error) {
	groups := repairer.Local.Blobs.ListGroups()
	slices.Sort(groups)
	firstIndex, _ := slices.BinarySearch(groups, cursor.GetGroup())
	for _, group := range groups[firstIndex:] {
		after := cursor
		if group != cursor.GetGroup() {
			after = videoid.ID{}
		}
		entries, err := repairer.Local.Blobs.ListEntries(group, after, limit)
		if err != nil {
			return cursor, 0, err
		}
		for index, entry := range entries {
			// Any other error is a result: the record is corrupt or gone.
			if err := repairer.verifyEntry(entry); errors.Is(err, blobstore.ErrUnavailable) {
				return cursor, index, err
			}
			repairer.Local.DetectMisplacedRecords(entry) // A crash may have followed their write.
			cursor = entry.ID
		}
		if len(entries) > 0 {
			return cursor, len(entries), nil
		}
	}
	return videoid.ID{}, 0, nil
}

func (repairer *Repairer) verifyEntry(entry blobstore.Entry) (err error) {
	var keys []blobstore.Key
	for fragment := range clustermap.SlotSet(entry.Fragments).All() {
		keys = append(keys, localstore.GetFragmentKey(entry.ID, fragment))
		repairer.Local.DetectOutdatedTrailer(entry.ID, fragment)
	}
	if entry.IsCommitted {
		keys = append(keys, blobstore.Key{ID: entry.ID, Kind: blobstore.KindCommitMarker})
	}
	if entry.IsDeleted {
		keys = append(keys, blobstore.Key{ID: entry.ID, Kind: blobstore.KindTombstone})
	}
	for _, key := range keys {
		err = errors.Join(err, repairer.Local.Blobs.Verify(key))
	}
	repairer.scrubbedCount.Add(float64(len(keys)))
	if entry.HasReplica {
		err = errors.Join(err, repairer.Local.VerifyReplica(entry.ID))
		repairer.scrubbedCount.Inc()
	}
	return err
}
