package checker

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	maxInFlight = 2048
	// Every driftInterval a video of any tier replaces one of the hot set, so the policy moves videos both ways.
	hotSetSize    = 32
	driftInterval = time.Second
	recentCount   = 50
	listInterval  = 7 * time.Second

	maxSmallVideoBytes  = 60_000
	chunkBytes          = 256 << 10
	maxMediumVideoBytes = 5 * chunkBytes
	// One upload in largeVideoInterval has two or three of the ranges in which nodes transfer a video.
	largeVideoInterval = 64
	rangeBytes         = 4 << 20
	maxVideoBytes      = 2*rangeBytes + chunkBytes
)

// video is an acknowledged upload.
type video struct {
	index, sizeBytes int
	id               string
}

// library holds the acknowledged videos. Its slices only grow, so a copy of one stays valid.
type library struct {
	mutex           sync.Mutex
	videos, deleted []video
	indexByID       map[string]int
}

func (l *library) addVideo(added video) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.videos, l.indexByID[added.id] = append(l.videos, added), added.index
}

func (l *library) addDeleted(deleted video) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.deleted = append(l.deleted, deleted)
}

func (l *library) getVideos() (videos, deleted []video) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.videos, l.deleted
}

// findIndexes leaves out the IDs of other clients' uploads.
func (l *library) findIndexes(ids []string) (indexes []int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, id := range ids {
		if index, isKnown := l.indexByID[id]; isKnown {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// workload draws the clients' operations. They enter at any node, failed and removed ones included.
type workload struct {
	*runner
	random              *rand.Rand
	hotSet              []video
	changed             []video // The videos that were drawn for a change of visibility.
	uploadCount         int
	driftedAt, listedAt time.Time
}

// run starts operations in an open loop until stop is closed, and waits for those in flight.
func (w *workload) run(ctx context.Context, stop <-chan struct{}) {
	var operations sync.WaitGroup
	defer operations.Wait()
	semaphore := make(chan struct{}, maxInFlight)
	ticker := time.NewTicker(time.Second / time.Duration(w.Rate))
	defer ticker.Stop()
	for {
		select {
		case <-stop:
			return
		case <-ticker.C:
		}
		semaphore <- struct{}{}
		perform := w.drawOperation()
		operations.Go(func() {
			w.recorder.add(perform(ctx))
			<-semaphore
		})
	}
}

// drawOperation returns 6% uploads, 1% deletes, 1% demotions, 7% HEADs, 20% range reads, 4% changes of visibility
// and 61% whole reads.
func (w *workload) drawOperation() func(context.Context) Event {
	node, percentile := drawElement(w.random, w.client.nodes.listNames()), w.random.IntN(100)
	videos, deleted := w.library.getVideos()
	if time.Since(w.listedAt) > listInterval {
		w.listedAt = time.Now()
		return func(ctx context.Context) Event { return w.listVideos(ctx, node) }
	}
	if percentile < 6 || len(videos) < hotSetSize {
		return w.drawUpload(node)
	}
	target := w.drawVideo(videos, deleted)
	event := Event{Operation: OperationGet, Node: node, Video: target.index}
	switch {
	case percentile < 7:
		if w.random.IntN(8) > 0 { // Otherwise the hot set would hold only deleted videos.
			target = drawElement(w.random, videos)
		}
		event.Operation, event.Video = OperationDelete, target.index
		w.library.addDeleted(target)
	case percentile < 8:
		event.Operation = OperationDemote
	case percentile < 15:
		event.Operation = OperationHead
	case percentile < 35:
		event.RangeOffset = w.random.IntN(target.sizeBytes)
		event.RangeBytes = 1 + w.random.IntN(target.sizeBytes-event.RangeOffset)
	case percentile < 39:
		return w.drawChange(node, videos)
	}
	return func(ctx context.Context) Event { return w.client.requestVideo(ctx, event, target.id) }
}

func (w *workload) drawUpload(node string) func(context.Context) Event {
	w.uploadCount++
	added := video{index: w.uploadCount, sizeBytes: 1 + w.random.IntN(maxSmallVideoBytes)}
	switch choice := w.random.IntN(40); {
	case added.index%largeVideoInterval == 0:
		added.sizeBytes = drawElement(w.random, []int{rangeBytes + 1, 2 * rangeBytes, maxVideoBytes, rangeBytes + 1 + w.random.IntN(rangeBytes)})
	case choice == 0:
		added.sizeBytes = chunkBytes*(1+w.random.IntN(2)) + w.random.IntN(3) - 1
	case choice <= 2:
		added.sizeBytes = chunkBytes + w.random.IntN(maxMediumVideoBytes-chunkBytes)
	}
	return func(ctx context.Context) Event {
		event := w.client.upload(ctx, node, added.index, GenerateContent(w.Seed, added.index, added.sizeBytes))
		if added.id = event.ID; added.id != "" {
			w.library.addVideo(added)
		}
		return event
	}
}

func (w *workload) drawVideo(videos, deleted []video) video {
	if w.hotSet == nil {
		w.hotSet = append(w.hotSet, videos[:hotSetSize]...)
	}
	if time.Since(w.driftedAt) > driftInterval {
		w.driftedAt, w.hotSet[w.random.IntN(hotSetSize)] = time.Now(), drawElement(w.random, videos)
	}
	switch percentile := w.random.IntN(100); {
	case percentile < 55:
		return w.hotSet[w.random.IntN(1+w.random.IntN(hotSetSize))]
	case percentile < 65:
		return drawRecent(w.random, videos)
	case percentile < 75 && len(deleted) > 0:
		return drawRecent(w.random, deleted)
	case percentile < 85 && len(w.changed) > 0:
		return drawRecent(w.random, w.changed)
	default:
		return drawElement(w.random, videos)
	}
}

func drawRecent(random *rand.Rand, videos []video) video {
	return drawElement(random, videos[max(0, len(videos)-recentCount):])
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}
