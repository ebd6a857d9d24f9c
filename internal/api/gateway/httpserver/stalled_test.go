package httpserver

import (
	"errors"
	"io"
	"net"
	"testing"
)

func TestStalledListEvictsOldestBeyondItsBytes(t *testing.T) {
	var stalled stalledList
	var entries [3]stalledEntry
	var clients [3]net.Conn
	for index := range entries {
		clients[index], entries[index].accepted = net.Pipe()
		stalled.addEntry(&entries[index], maxStalledBytes/2)
		if index == 1 {
			stalled.addEntry(&entries[0], maxStalledBytes/2) // It stays the oldest.
		}
	}
	if entries[0].element != nil || entries[1].element == nil || entries[2].element == nil || stalled.queuedBytes != maxStalledBytes {
		t.Fatalf("entries=%+v queuedBytes=%d, expected the last two entries", entries, stalled.queuedBytes)
	}
	if _, err := clients[0].Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("err=%v, expected the evicted connection to be closed", err)
	}
}
