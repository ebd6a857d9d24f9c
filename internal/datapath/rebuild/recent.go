package rebuild

import (
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// recentTable has a value for each video that was read recently. The zero value is ready, and is safe for concurrent use.
type recentTable[Value any] struct {
	mutex sync.Mutex
	// A value moves to current whenever it is updated. Both are keyed by the ID's hash: a collision costs one more rebuild.
	current, previous map[uint64]Value
	rotatedAt         time.Time
}

// update replaces a video's value, which lasts between one and two RetentionPeriods, and is then zero again.
func (table *recentTable[Value]) update(id videoid.ID, now time.Time, change func(Value) Value) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if age := now.Sub(table.rotatedAt); age >= 2*RetentionPeriod {
		table.current, table.previous, table.rotatedAt = map[uint64]Value{}, nil, now
	} else if age >= RetentionPeriod {
		table.current, table.previous = make(map[uint64]Value, len(table.current)), table.current
		table.rotatedAt = table.rotatedAt.Add(RetentionPeriod)
	}
	value, isCurrent := table.current[id.GetHash()]
	if !isCurrent {
		value = table.previous[id.GetHash()]
	}
	table.current[id.GetHash()] = change(value)
}
