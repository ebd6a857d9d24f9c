package heatreport

import (
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxEntryCount bounds the videos of one interval.
const maxEntryCount = 1 << 16

type entry struct {
	heat        wire.Heat
	firstReadAt time.Time
}

// counter sums heat by video. The zero value is ready, and is safe for concurrent use.
type counter struct {
	mutex   sync.Mutex
	indexes map[uint64]int // Into entries, by the ID's hash. A collision would only misattribute heat.
	entries []entry
}

func (counter *counter) addHeat(heat *wire.Heat) {
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	hash := heat.ID.GetHash()
	if index, isKnown := counter.indexes[hash]; isKnown {
		counter.entries[index].heat.ReadCount += heat.ReadCount
		counter.entries[index].heat.Views += heat.Views
	} else if len(counter.entries) < maxEntryCount {
		if counter.indexes == nil {
			counter.indexes = map[uint64]int{}
		}
		counter.indexes[hash] = len(counter.entries)
		counter.entries = append(counter.entries, entry{*heat, time.Now().Add(-time.Duration(heat.AgeMillis) * time.Millisecond)})
	}
}

// drainEntries passes each video's sum to visit, which must not call the counter, and then forgets it.
func (counter *counter) drainEntries(visit func(*entry)) {
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	for index := range counter.entries {
		visit(&counter.entries[index])
	}
	counter.entries = counter.entries[:0]
	clear(counter.indexes)
}
