package loadgen

import (
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
	"time"
)

const (
	subBucketBits  = 6 // 64 buckets per power of two: at most 1.6% error
	maxBucketCount = 32 << subBucketBits
)

// Histogram counts latencies in log-linear microsecond buckets, and failures as infinite latencies.
// The zero value is empty. Its JSON form is {"buckets": [[bucketIndex, count], ...], "failures": N}.
type Histogram struct {
	bucketCounts []uint64
	failureCount uint64
}

type encodedHistogram struct {
	Buckets      [][2]uint64 `json:"buckets"`
	FailureCount uint64      `json:"failures"`
}

func getBucketIndex(latency time.Duration) int {
	microseconds := uint64(max(0, latency.Microseconds()))
	shift := max(0, bits.Len64(microseconds)-subBucketBits-1)
	return min(shift<<subBucketBits+int(microseconds>>shift), maxBucketCount-1)
}

// getBucketLimit returns the exclusive upper bound of a bucket, so a reported quantile is never too low.
func getBucketLimit(bucketIndex int) Milliseconds {
	shift := max(0, bucketIndex>>subBucketBits-1)
	return Milliseconds(uint64(bucketIndex-shift<<subBucketBits+1)<<shift) / 1000
}

func (histogram *Histogram) addLatency(latency time.Duration) {
	histogram.addToBucket(getBucketIndex(latency), 1)
}

func (histogram *Histogram) addToBucket(bucketIndex int, count uint64) {
	if missingCount := bucketIndex + 1 - len(histogram.bucketCounts); missingCount > 0 {
		histogram.bucketCounts = append(histogram.bucketCounts, make([]uint64, missingCount)...)
	}
	histogram.bucketCounts[bucketIndex] += count
}

func (histogram *Histogram) addHistogram(other *Histogram) {
	for bucketIndex, count := range other.bucketCounts {
		histogram.addToBucket(bucketIndex, count)
	}
	histogram.failureCount += other.failureCount
}

// GetCount returns the number of samples, failures included.
func (histogram *Histogram) GetCount() uint64 {
	total := histogram.failureCount
	for _, count := range histogram.bucketCounts {
		total += count
	}
	return total
}

// GetQuantile returns a latency that at least the given share of the samples stay below. It is
// infinite if that share includes a failure, and 0 for an empty histogram.
func (histogram *Histogram) GetQuantile(quantile float64) Milliseconds {
	remainingCount := int64(math.Ceil(quantile * float64(histogram.GetCount())))
	if remainingCount == 0 {
		return 0
	}
	for bucketIndex, count := range histogram.bucketCounts {
		if remainingCount -= int64(count); remainingCount <= 0 {
			return getBucketLimit(bucketIndex)
		}
	}
	return Milliseconds(math.Inf(1))
}

// MarshalJSON omits empty buckets.
func (histogram Histogram) MarshalJSON() ([]byte, error) {
	encoded := encodedHistogram{Buckets: [][2]uint64{}, FailureCount: histogram.failureCount}
	for bucketIndex, count := range histogram.bucketCounts {
		if count > 0 {
			encoded.Buckets = append(encoded.Buckets, [2]uint64{uint64(bucketIndex), count})
		}
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (histogram *Histogram) UnmarshalJSON(data []byte) error {
	var encoded encodedHistogram
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	*histogram = Histogram{failureCount: encoded.FailureCount}
	for _, bucket := range encoded.Buckets {
		if bucket[0] >= maxBucketCount {
			return fmt.Errorf("decode histogram: bucketIndex=%d must be below %d", bucket[0], maxBucketCount)
		}
		histogram.addToBucket(int(bucket[0]), bucket[1])
	}
	return nil
}

// Milliseconds is a latency that may be infinite. JSON has no infinity, so it is encoded as null.
type Milliseconds float64

// MarshalJSON encodes infinity as null.
func (latency Milliseconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(latency), 1) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(latency))
}

// UnmarshalJSON decodes null as infinity.
func (latency *Milliseconds) UnmarshalJSON(data []byte) error {
	*latency = Milliseconds(math.Inf(1))
	return json.Unmarshal(data, (*float64)(latency)) // null leaves the value unchanged
}

func (latency Milliseconds) String() string {
	if math.IsInf(float64(latency), 1) {
		return "infinite"
	}
	return fmt.Sprintf("%.1f ms", float64(latency))
}
