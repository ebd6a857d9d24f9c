package repair

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// Each volume has a scrubber that reads its log. Another one walks the index, and verifies the replicas against their IDs.

const (
	// scrubCursorName holds the binary ID of the last verified video, followed by the logCursor of each volume in 8 bytes,
	// big-endian. So restarts do not starve the end of a cycle.
	scrubCursorName    = blobstore.ScrubValueName
	cursorSaveInterval = 10 * time.Minute
	// scrubCycleShare finishes a cycle early, which leaves a margin for downtime and growth.
	scrubCycleShare = 0.75
	// maxLogCycleShare ends the cycle of a log that grows faster than it is scrubbed, within the interval. The segments
	// that existed at its start have a share of about 1 together, and come first.
	maxLogCycleShare = 1.25
	maxScrubPage     = 1024
)

// SetScrubInterval replaces ScrubInterval. The cycles continue from their cursors.
func (repairer *Repairer) SetScrubInterval(interval time.Duration) {
	repairer.scrubIntervalOverride.Store(int64(interval))
	repairer.scrubTrigger.Fire()
}

func (repairer *Repairer) getScrubInterval() time.Duration {
	return cmp.Or(time.Duration(repairer.scrubIntervalOverride.Load()), repairer.ScrubInterval)
}

// logCursor has the last verified segment of a volume in its low half, and the cycle's share so far as a float32 in its high half.
type logCursor struct{ atomic.Uint64 }

func (cursor *logCursor) getSegment() uint32 { return uint32(cursor.Load()) }

func (cursor *logCursor) addResult(result blobstore.ScrubResult) {
	share := math.Float32frombits(uint32(cursor.Load()>>32)) + float32(result.Share)
	if result.Cursor != 0 && share < maxLogCycleShare {
		cursor.Store(uint64(math.Float32bits(share))<<32 | uint64(result.Cursor))
	} else {
		cursor.Store(0)
	}
}

// scrubStep verifies at most maxShare of a cycle, and returns the share that it has verified.
type scrubStep func(maxShare float64) (share float64, err error)

// runScrub verifies all records within ScrubInterval. The store reports each corrupt record as lost, which starts its repair.
func (repairer *Repairer) runScrub(ctx context.Context) {
	store := repairer.Local.Blobs
	var cursor atomic.Pointer[videoid.ID]
	cursor.Store(&videoid.ID{})
	segmentCursors := make([]logCursor, store.CountVolumes())
	if value, _ := store.GetValue(scrubCursorName); len(value) >= videoid.EncodedBytes { // Without it, the cycles start again.
		cursor.Store(new(videoid.ID(value)))
		for index := range min(len(segmentCursors), (len(value)-videoid.EncodedBytes)/8) {
			segmentCursors[index].Store(binary.BigEndian.Uint64(value[videoid.EncodedBytes+8*index:]))
		}
	}
	steps := []scrubStep{func(maxShare float64) (float64, error) {
		usage := store.GetUsage()
		// At least the number of videos here. A commit marker without a fragment awaits repair, and is rare.
		recordCount := float64(usage.ReplicaCount + usage.FragmentCount + usage.TombstoneCount)
		if maxShare*recordCount < 1 {
			return 0, nil
		}
		next, verifiedCount, err := repairer.scrubPage(*cursor.Load(), min(int(maxShare*recordCount), maxScrubPage))
		cursor.Store(&next)
		return float64(verifiedCount) / recordCount, err
	}}
	for volumeIndex := range segmentCursors {
		steps = append(steps, func(maxShare float64) (float64, error) {
			result, err := store.ScrubSegment(volumeIndex, segmentCursors[volumeIndex].getSegment(), maxShare)
			segmentCursors[volumeIndex].addResult(result)
			repairer.scrubbedCount.Add(float64(result.RecordCount))
			return result.Share, err
		})
	}
	var scrubbers sync.WaitGroup
	defer scrubbers.Wait()
	ticks := make([]wait.Trigger, len(steps))
	for index, step := range steps {
		ticks[index] = wait.NewTrigger()
		scrubbers.Go(func() { repairer.runScrubber(ctx, ticks[index], step) })
	}
	for savedAt := time.Now(); repairer.waitForScrubTick(ctx); {
		for _, tick := range ticks {
			tick.Fire()
		}
		if time.Since(savedAt) > cursorSaveInterval {
			value := slices.Clone(cursor.Load()[:])
			for index := range segmentCursors {
				value = binary.BigEndian.AppendUint64(value, segmentCursors[index].Load())
			}
			savedAt = time.Now()
			_ = store.SetValue(scrubCursorName, value) // A failure only repeats some work.
		}
	}
}

// waitForScrubTick also returns after SetScrubInterval. It reports whether ctx is still active.
func (repairer *Repairer) waitForScrubTick(ctx context.Context) bool {
	period := min(max(repairer.getScrubInterval()/32, 10*time.Millisecond), 10*time.Second)
	return repairer.scrubTrigger.Wait(ctx, wait.GetTimeUntilTick(period))
}

// runScrubber runs step at the even pace that completes a cycle within ScrubInterval.
func (repairer *Repairer) runScrubber(ctx context.Context, tick wait.Trigger, step scrubStep) {
	credit, tickedAt := 0.0, time.Now()
	for tick.WaitForRequest(ctx) {
		interval := repairer.getScrubInterval()
		credit = min(credit+float64(time.Since(tickedAt))/(scrubCycleShare*float64(interval)), 1)
		tickedAt = time.Now()
		for ctx.Err() == nil {
			if repairer.getScrubInterval() != interval {
				credit = 0 // The credit of a short interval can be a whole cycle.
				break
			}
			share, err := step(credit)
			if credit -= share; err != nil {
				repairer.Logger.Warn("the scrubber will retry", "error", err)
			}
			if err != nil || share == 0 {
				break
			}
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

func (repairer *Repairer) verifyEntry(entry blobstore.Entry) error {
	for fragment := range clustermap.SlotSet(entry.Fragments).All() {
		repairer.Local.DetectOutdatedTrailer(entry.ID, fragment)
	}
	if !entry.HasReplica {
		return nil
	}
	repairer.scrubbedCount.Inc()
	return repairer.Local.VerifyReplica(entry.ID)
}
