package httpserver

import (
	"container/list"
	"errors"
	"net"
	"os"
	"sync"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
)

// maxStalledBytes bounds the kernel memory that the send buffers of a stalledList hold together.
const maxStalledBytes = 1 << 30

// stalledList holds the connections that only wait for their client, longest-waiting first.
// They have no timeout of their own, and are reset when their resources are needed.
type stalledList struct {
	mutex       sync.Mutex
	entries     list.List // of *stalledEntry
	queuedBytes int
}

// stalledEntry is a connection's membership in a stalledList. The list's mutex guards it.
type stalledEntry struct {
	accepted    net.Conn
	element     *list.Element // nil while it is not a member
	queuedBytes int
}

// addEntry keeps the position of an entry that is a member already.
func (stalled *stalledList) addEntry(entry *stalledEntry, queuedBytes int) {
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

func (stalled *stalledList) removeEntry(entry *stalledEntry) {
	stalled.mutex.Lock()
	defer stalled.mutex.Unlock()
	stalled.removeEntryLocked(entry)
}

func (stalled *stalledList) removeEntryLocked(entry *stalledEntry) {
	if entry.element != nil {
		stalled.entries.Remove(entry.element)
		entry.element = nil
		stalled.queuedBytes -= entry.queuedBytes
	}
}

// evictOldest resets the longest-waiting connection. It returns false if the list is empty.
func (stalled *stalledList) evictOldest() bool {
	stalled.mutex.Lock()
	defer stalled.mutex.Unlock()
	return stalled.evictOldestLocked()
}

func (stalled *stalledList) evictOldestLocked() bool {
	if stalled.entries.Len() == 0 {
		return false
	}
	oldest := stalled.entries.Front().Value.(*stalledEntry)
	stalled.removeEntryLocked(oldest)
	if tcpConnection, isTCP := oldest.accepted.(*eventloop.Socket); isTCP {
		discardUnsentAtClose(tcpConnection)
	}
	// Close waits for the system calls of the connection's job.
	go oldest.accepted.Close()
	return true
}

// waitForClient repeats waitOnce for as long as it times out. The connection is in the stalledList
// while its client has acknowledged nothing during the last call.
//
// The kernel ends the wait if the client stops answering retransmissions or window probes.
// TCP_USER_TIMEOUT cannot shorten that, because it also ends a live connection whose window stays closed.
func (connection *connection) waitForClient(waitOnce func() error) error {
	stalled := &connection.server.stalled
	defer stalled.removeEntry(&connection.stalledEntry)
	for {
		previousBytes := getQueuedBytes(connection.accepted)
		if err := waitOnce(); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if queuedBytes := getQueuedBytes(connection.accepted); queuedBytes == previousBytes {
			stalled.addEntry(&connection.stalledEntry, queuedBytes)
		} else {
			stalled.removeEntry(&connection.stalledEntry)
		}
	}
}
