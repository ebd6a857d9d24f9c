package health

import (
	"math"
	"time"
)

// DecayingCounter counts events, each of which loses its weight exponentially. The zero value is ready.
type DecayingCounter struct {
	// Count is the value at the latest event.
	Count     float64
	updatedAt int64 // In Unix nanoseconds.
}

// GetCount returns the value at now.
func (counter *DecayingCounter) GetCount(now time.Time, timeConstant time.Duration) float64 {
	return counter.Count * math.Exp(float64(min(counter.updatedAt-now.UnixNano(), 0))/float64(timeConstant))
}

// AddEvent counts an event at now.
func (counter *DecayingCounter) AddEvent(now time.Time, timeConstant time.Duration) {
	counter.Count = 1 + counter.GetCount(now, timeConstant)
	counter.updatedAt = now.UnixNano()
}

// GetAge returns the time since the latest event.
func (counter *DecayingCounter) GetAge(now time.Time) time.Duration {
	return time.Duration(now.UnixNano() - counter.updatedAt)
}
