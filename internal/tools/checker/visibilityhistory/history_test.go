package visibilityhistory

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// TestHistoryPermitsEveryLegalExecution runs overlapping requests on a reference register, each at a random instant
// between its start and its end.
func TestHistoryPermitsEveryLegalExecution(t *testing.T) {
	const endTime = 40
	operations := []Operation{Block, Unblock, Delete, Restore}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var history History
		var effects [endTime][]Operation
		for range 1 + random.IntN(6) {
			start, duration := random.IntN(endTime-8), random.IntN(8)
			request := Request{
				Operation: operations[random.IntN(len(operations))], Start: time.Duration(start), End: time.Duration(start + duration),
				IsAcknowledged: random.IntN(2) == 0,
			}
			if effectTime := start + random.IntN(duration+1); request.IsAcknowledged || random.IntN(2) == 0 {
				effects[effectTime] = append(effects[effectTime], request.Operation)
			}
			history = append(history, request)
		}
		state := []Operation{Unblock, Restore}
		for now := range time.Duration(endTime) {
			for _, operation := range effects[now] {
				state[slices.Index(operations, operation)/2] = operation
			}
			for _, operation := range state {
				if !history.MayShow(operation, Window{SettledAt: now, End: now}) {
					t.Fatalf("seed=%d history=%+v: operation=%s is in effect at time=%d, but not permitted", seed, history, operation, now)
				}
			}
		}
	}
}

func TestSequentialHistoryPermitsOneState(t *testing.T) {
	var history History
	for index, operation := range []Operation{Block, Delete, Unblock, Restore, Restore, Delete, Block} {
		start := time.Duration(10 * index)
		history = append(history, Request{Operation: operation, Start: start, End: start + 1, IsAcknowledged: true})
		if window := (Window{SettledAt: start + 2, End: start + 2}); !history.MayShow(operation, window) || history.MayShow(operation.GetOpposite(), window) {
			t.Errorf("history=%+v: expected only the state of operation=%s", history, operation)
		}
	}
}
