package summary

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// requestLoadBytes is the number of bytes that cost a node as much as one request does. Load is the sum of both.
	requestLoadBytes = 128 << 10
	// samplingBytes is the load between two samples, so most small reads take no lock.
	samplingBytes = 1 << 20
	// The most samples of one node and of one cell in a round.
	maxNodeSampleCount = 32
	maxCellSampleCount = 256
	// maxLogLength is the number of samples at which a node merges them.
	maxLogLength = 1024
)

// loadCounter samples the load of one node by video.
type loadCounter struct {
	totalBytes atomic.Int64

	mutex     sync.Mutex
	log       []wire.LoadSample // Its rates hold totals.
	drainedAt time.Time
}

func (counter *loadCounter) addRead(id videoid.ID, start, end int64) {
	loadBytes := end - start + requestLoadBytes
	totalBytes := counter.totalBytes.Add(loadBytes)
	sampledBytes := (totalBytes/samplingBytes - (totalBytes-loadBytes)/samplingBytes) * samplingBytes
	if sampledBytes == 0 {
		return
	}
	sample := wire.LoadSample{Hash: id.GetHash(), SizeBytes: id.GetSizeBytes(), BytesPerSecond: float32(sampledBytes)}
	if start == 0 {
		sample.StartsPerSecond = float32(sampledBytes) / float32(loadBytes)
	}
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	counter.log = append(counter.log, sample)
	if len(counter.log) == maxLogLength {
		counter.log = reduceSamples(counter.log, maxLogLength/4)
	}
}

// drainSamples returns the load since its previous call.
func (counter *loadCounter) drainSamples(now time.Time) []wire.LoadSample {
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	samples := slices.Clone(reduceSamples(counter.log, maxNodeSampleCount))
	elapsed := max(now.Sub(counter.drainedAt), roundInterval*3/4) // The poll of a second root must not inflate one read.
	counter.log, counter.drainedAt = counter.log[:0], now
	for index := range samples {
		scaleSample(&samples[index], 1/float32(elapsed.Seconds()))
	}
	return samples
}

func scaleSample(sample *wire.LoadSample, factor float32) {
	sample.BytesPerSecond *= factor
	sample.StartsPerSecond *= factor
}

// reduceSamples merges the samples of each video in place. If more than maxCount remain, it selects that many at most by
// systematic sampling, which keeps the total, and the expected load of each video. A list of the largest would lose
// a video as soon as it is spread thinly.
func reduceSamples(samples []wire.LoadSample, maxCount int) []wire.LoadSample {
	slices.SortFunc(samples, func(left, right wire.LoadSample) int { return cmp.Compare(left.Hash, right.Hash) })
	merged, total := samples[:0], 0.0
	for _, sample := range samples {
		total += float64(sample.BytesPerSecond)
		if last := len(merged) - 1; last >= 0 && merged[last].Hash == sample.Hash {
			merged[last].BytesPerSecond += sample.BytesPerSecond
			merged[last].StartsPerSecond += sample.StartsPerSecond
		} else {
			merged = append(merged, sample)
		}
	}
	if len(merged) <= maxCount {
		return merged
	}
	selected, step := merged[:0], total/float64(maxCount)
	remainder := rand.Float64() * step
	for _, sample := range merged {
		remainder += float64(sample.BytesPerSecond)
		if load := math.Floor(remainder/step) * step; load > 0 && len(selected) < maxCount {
			remainder -= load
			scaleSample(&sample, float32(load)/sample.BytesPerSecond)
			selected = append(selected, sample)
		}
	}
	return selected
}
