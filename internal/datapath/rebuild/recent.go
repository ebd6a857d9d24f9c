package rebuild

import (
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// recentTable has a value for each video that was read recently. The zero value is ready, and is safe for concurrent use.
type recentTable[Value any] struct {
	mutex sync.Mutex
	// An entry moves to current whenever it is updated. Both are keyed by the ID's hash: a collision costs one more rebuild.
	current, previous map[uint64]recentEntry[Value]
	rotatedAt         time.Time
}

type recentEntry[Value any] struct {
	value     Value
	expiresAt int64 // In Unix nanoseconds.
}

// update replaces a video's value, which is zero again after RetentionPeriod.
func (table *recentTable[Value]) update(id videoid.ID, now time.Time, change func(Value) Value) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if now.Sub(table.rotatedAt) >= RetentionPeriod {
		table.current, table.previous, table.rotatedAt = make(map[uint64]recentEntry[Value], len(table.current)), table.current, now
	}
	entry, isCurrent := table.current[id.GetHash()]
	if !isCurrent {
		entry = table.previous[id.GetHash()]
	}
	if entry.expiresAt <= now.UnixNano() {
		entry = recentEntry[Value]{}
	}
	table.current[id.GetHash()] = recentEntry[Value]{change(entry.value), now.Add(RetentionPeriod).UnixNano()}
}
