package httputil

import (
	"container/list"
	"sync"
)

// maxStalledBytes bounds the kernel memory that the send buffers of a StalledList hold together.
const maxStalledBytes = 1 << 30

// Evictable is a connection of a StalledList.
type Evictable interface {
	// Evict resets the connection. It must not block.
	Evict()
}

// StalledList holds the connections that only wait for their client, longest-waiting first.
// They have no timeout of their own, and are reset when their resources are needed.
type StalledList struct {
	mutex       sync.Mutex
	entries     list.List // of *StalledEntry
	queuedBytes int
}

// StalledEntry is a connection's membership in a StalledList, whose mutex guards the unexported fields.
type StalledEntry struct {
	Connection  Evictable
	element     *list.Element // nil while it is not a member
	queuedBytes int
}

// AddEntry keeps the position of an entry that is a member already.
func (stalled *StalledList) AddEntry(entry *StalledEntry, queuedBytes int) {
	stalled.mutex.Lock()
	defer stalled.mutex.Unlock()
	if entry.element == nil {
		entry.element, entry.queuedBytes = stalled.entries.PushBack(entry), queuedBytes
		stalled.queuedBytes += queuedBytes
	}
	for stalled.queuedBytes > maxStalledBytes {
		stalled.evictOldestLocked()
	}
}

// RemoveEntry ignores an entry that is no member.
func (stalled *StalledList) RemoveEntry(entry *StalledEntry) {
	stalled.mutex.Lock()
	defer stalled.mutex.Unlock()
	stalled.removeEntryLocked(entry)
}

func (stalled *StalledList) removeEntryLocked(entry *StalledEntry) {
	if entry.element != nil {
		stalled.entries.Remove(entry.element)
		entry.element = nil
		stalled.queuedBytes -= entry.queuedBytes
	}
}

// CountEntries returns the number of members.
func (stalled *StalledList) CountEntries() int {
	stalled.mutex.Lock()
	defer stalled.mutex.Unlock()
	return stalled.entries.Len()
}

// EvictOldest resets the longest-waiting connection. It returns false if the list is empty.
func (stalled *StalledList) EvictOldest() bool {
	stalled.mutex.Lock()
	defer stalled.mutex.Unlock()
	return stalled.evictOldestLocked()
}

// EvictAll resets every connection.
func (stalled *StalledList) EvictAll() {
	for stalled.EvictOldest() {
	}
}

func (stalled *StalledList) evictOldestLocked() bool {
	if stalled.entries.Len() == 0 {
		return false
	}
	oldest := stalled.entries.Front().Value.(*StalledEntry)
	stalled.removeEntryLocked(oldest)
	oldest.Connection.Evict()
	return true
}
