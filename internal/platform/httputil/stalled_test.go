package httputil

import "testing"

type evictionFlag bool

func (flag *evictionFlag) Evict() { *flag = true }

func TestStalledListEvictsOldestBeyondItsBytes(t *testing.T) {
	var stalled StalledList
	var entries [3]StalledEntry
	var isEvicted [3]evictionFlag
	for index := range entries {
		entries[index].Connection = &isEvicted[index]
		stalled.AddEntry(&entries[index], maxStalledBytes/2)
		if index == 1 {
			stalled.AddEntry(&entries[0], maxStalledBytes/2) // It stays the oldest.
		}
	}
	if isEvicted != [3]evictionFlag{true} || stalled.CountEntries() != 2 || stalled.queuedBytes != maxStalledBytes {
		t.Fatalf("isEvicted=%v queuedBytes=%d, expected the last two entries to remain", isEvicted, stalled.queuedBytes)
	}
}
