package rpc

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestCallTableMatchesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table callTable
		expected := map[uint64]instant{}
		usedIDs := []uint64{0, maxCallCount - 1}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				sentAt := instant(len(usedIDs))
				callID := table.addCall(call{sentAt: sentAt})
				if slices.Contains(usedIDs, callID) {
					t.Fatalf("callID=%d is repeated", callID)
				}
				usedIDs = append(usedIDs, callID)
				expected[callID] = sentAt
			},
			"remove": func(t *rapid.T) {
				callID := rapid.SampledFrom(usedIDs).Draw(t, "callID")
				removed, wasOutstanding := table.removeCall(callID)
				if sentAt, exists := expected[callID]; wasOutstanding != exists || removed.sentAt != sentAt {
					t.Fatalf("callID=%d removed=%+v expected=%v", callID, removed, expected)
				}
				delete(expected, callID)
			},
			"clear": func(*rapid.T) {
				table.clearCalls()
				clear(expected)
			},
			"": func(t *rapid.T) {
				actual := map[uint64]instant{}
				for pending := range table.visitCalls {
					actual[pending.id] = pending.sentAt
				}
				if !maps.Equal(actual, expected) || int(table.count) != len(expected) {
					t.Fatalf("count=%d actual=%v expected=%v", table.count, actual, expected)
				}
			},
		})
	})
}
