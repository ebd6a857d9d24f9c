package rpc

import (
	"github.com/coralreel/coralreel/internal/transport/health"
)

const (
	callIndexBits = 14
	// maxCallCount bounds the outstanding calls of a connection.
	maxCallCount = 1 << callIndexBits
)

type call struct {
	id     uint64 // 0 in an unused element
	done   func(Response)
	method uint8
	// nextUnused is callTable.firstUnused for the unused elements after this one.
	nextUnused int32
	sentAt     instant
	dueAt      instant // sentAt plus the request's handler time
	timer      health.CallTimer
}

// callTable holds the outstanding calls of a connection. The low bits of a call ID are its index, and the others never
// repeat. So a call touches one cache line, where a map touches four. The zero value is empty.
type callTable struct {
	elements    []call
	firstUnused int32 // 1 plus an index, or 0
	count       int32
	sequence    uint64
}

// addCall returns the call's ID. count must be below maxCallCount.
func (table *callTable) addCall(added call) uint64 {
	if table.firstUnused == 0 {
		table.elements = append(table.elements, call{})
		table.firstUnused = int32(len(table.elements))
	}
	index := table.firstUnused - 1
	table.firstUnused = table.elements[index].nextUnused
	table.count++
	table.sequence++
	added.id = table.sequence<<callIndexBits | uint64(index)
	table.elements[index] = added
	return added.id
}

// removeCall accepts any ID.
func (table *callTable) removeCall(callID uint64) (removed call, wasOutstanding bool) {
	index := int32(callID % maxCallCount)
	if callID == 0 || int(index) >= len(table.elements) || table.elements[index].id != callID {
		return call{}, false
	}
	removed = table.elements[index]
	table.elements[index] = call{nextUnused: table.firstUnused}
	table.firstUnused = index + 1
	table.count--
	if table.count == 0 {
		table.elements = table.elements[:0]
		table.firstUnused = 0
	}
	return removed, true
}

// visitCalls is an iter.Seq. The loop body may remove its call, which clears it.
func (table *callTable) visitCalls(yield func(*call) bool) {
	for index := 0; index < len(table.elements); index++ { // removeCall can shorten elements.
		if table.elements[index].id != 0 && !yield(&table.elements[index]) {
			return
		}
	}
}

// clearCalls also frees the table's memory.
func (table *callTable) clearCalls() { *table = callTable{sequence: table.sequence} }
