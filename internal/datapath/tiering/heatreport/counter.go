package heatreport

import (
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	// maxEntryCount bounds the videos of one interval.
	maxEntryCount = 1 << 16
	// maxLogLength is the number of reads that are merged together.
	maxLogLength = 1024
)

type entry struct {
	id          videoid.ID
	views       float32
	firstReadAt time.Duration // since the start of the Reporter
}

// counter sums heat by video. A read only appends to a log, because a lookup per read would wait for
// main memory several times. The log is merged in batches, during which the table stays in the CPU
// cache. The zero value is ready, and is safe for concurrent use.
type counter struct {
	firstEntries wait.Trigger // fires when the counter stops being empty

	mutex   sync.Mutex
	log     []entry
	indexes map[uint64]int // Into entries, by the ID's hash. A collision would only misattribute heat.
	entries []entry
}

func (counter *counter) addEntry(added *entry) {
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	if len(counter.log)+len(counter.entries) == 0 {
		counter.firstEntries.Fire()
	}
	if counter.log = append(counter.log, *added); len(counter.log) == maxLogLength {
		counter.mergeLogLocked()
	}
}

func (counter *counter) mergeLogLocked() {
	if counter.indexes == nil {
		counter.indexes = map[uint64]int{}
	}
	for position := range counter.log {
		logged := &counter.log[position]
		hash := logged.id.GetHash()
		if index, isKnown := counter.indexes[hash]; isKnown {
			counter.entries[index].views += logged.views
		} else if len(counter.entries) < maxEntryCount {
			counter.indexes[hash] = len(counter.entries)
			counter.entries = append(counter.entries, *logged)
		}
	}
	counter.log = counter.log[:0]
}

// countEntries returns the number of videos with heat.
func (counter *counter) countEntries() int {
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	counter.mergeLogLocked()
	return len(counter.entries)
}

// drainEntries passes each video's sum to visit, which must not call the counter, and then forgets it.
func (counter *counter) drainEntries(visit func(*entry)) {
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	counter.mergeLogLocked()
	for index := range counter.entries {
		visit(&counter.entries[index])
	}
	counter.entries = counter.entries[:0]
	clear(counter.indexes)
}
