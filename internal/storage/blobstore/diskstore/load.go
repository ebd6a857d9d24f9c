package diskstore

import (
	"cmp"
	"slices"
	"sync"

	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/platform/diskqueue"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// maxLoadGapBytes is the distance up to which a hard disk reads the bytes between two ranges sooner than it seeks.
const maxLoadGapBytes = 1 << 20

// maxViewedLoadBytes bounds one request of a load on a disk that serves views. Its transfer takes less than a seek.
const maxViewedLoadBytes = 1 << 20

// segmentRange is a range of a segment's file.
type segmentRange struct {
	segment uint32
	byteRange
}

// LoadRanges implements blobstore.Store. Each hard disk reads its ranges in the order of their positions, and all disks at once.
func (store *DiskStore) LoadRanges(ranges []blobstore.Range) {
	rangesByVolume := map[*volume][]segmentRange{}
	for index := range ranges {
		request := &ranges[index]
		addRange := func(volume *volume, record indexdb.Location) error {
			length, err := blobstore.ResolveRange(int64(record.PayloadBytes), request.Offset, request.Length)
			if err == nil && length > 0 && record.Blob == 0 && volume.diskQueue.HasSeekLatency() {
				_, payload := volume.locatePayload(&request.ID, record)
				rangesByVolume[volume] = append(rangesByVolume[volume], segmentRange{record.Segment, getReadAheadRange(payload, request.Offset, length)})
			}
			return nil
		}
		if isDone, _ := store.withLocator(&request.Key, request.Profile, addRange); !isDone {
			_ = store.withRecord(&request.Key, addRange) // The read reports the error.
		}
	}
	var loads sync.WaitGroup
	for volume, located := range rangesByVolume {
		loads.Go(func() {
			for _, merged := range mergeRanges(located) {
				volume.loadRange(merged, ranges[0].Class)
			}
		})
	}
	loads.Wait()
}

// mergeRanges sorts ranges, and joins those that are at most maxLoadGapBytes apart.
func mergeRanges(ranges []segmentRange) (merged []segmentRange) {
	slices.SortFunc(ranges, func(a, b segmentRange) int {
		return cmp.Or(cmp.Compare(a.segment, b.segment), cmp.Compare(a.start, b.start))
	})
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && merged[last].segment == next.segment && next.start <= merged[last].end+maxLoadGapBytes {
			merged[last].end = max(merged[last].end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// loadRange queues again after each window, so that the start of a view waits for little more than one seek.
func (volume *volume) loadRange(loaded segmentRange, class diskqueue.Class) {
	if volume.checkReadable() != nil {
		return
	}
	file, err := volume.files.acquireFile(volumedir.FileName{Number: loaded.segment})
	if err != nil {
		return
	}
	defer file.release()
	windowBytes := int64(readAheadBytes)
	if volume.diskQueue.ExpectsViews() {
		windowBytes = maxViewedLoadBytes
	}
	for start := loaded.start; start < loaded.end && err == nil; start += windowBytes {
		window := byteRange{start, min(start+windowBytes, loaded.end)}
		if !diskmonitor.IsInPageCache(file.File, window.start, int(window.end-window.start)) {
			err = queuedReader{file: file, class: class, window: window}.loadWindow()
		}
	}
}
