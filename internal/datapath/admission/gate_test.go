package admission

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// runCold calls fetch once gate grants operation, or returns wire.ErrOverloaded or context.Canceled.
func runCold(ctx context.Context, gate *Gate, operation Operation, fetch func() error) (err error) {
	loops, err := eventloop.NewGroup(eventloop.Options{MaxLoopCount: 1})
	if err != nil {
		return err
	}
	defer loops.Close()
	decided := make(chan struct{})
	ticket := &Ticket{
		Class: GetClass(&wire.ReadChunksRequest{Priority: operation.Priority}), Operation: operation,
		Loop: loops.SelectLoop(), Task: eventloop.TaskFunc(func(*eventloop.Loop) { close(decided) }),
	}
	if isGranted := gate.ReserveBytes(ticket); !isGranted {
		select {
		case <-decided:
		case <-ctx.Done():
			gate.ReleaseBytes(ticket, 0, ctx.Err())
			return context.Canceled
		}
	}
	if ticket.Err != nil {
		return ticket.Err
	}
	startedAt := time.Now()
	err = fetch()
	gate.ReleaseBytes(ticket, time.Since(startedAt), err)
	return err
}

// newLimitedGate returns a Gate whose limit for cold videos has just fallen to limitBytes.
func newLimitedGate(limitBytes int64) *Gate {
	gate := NewGate()
	gate.coldWindow.limit.bytes = limitBytes
	gate.coldWindow.usedAt = time.Now()
	return gate
}

func TestWaitingTicketCompletesExactlyOnce(t *testing.T) {
	for name, testCase := range map[string]struct {
		endWait     func(gate *Gate, active, waiting *Ticket)
		expectedErr error
	}{
		"granted": {func(gate *Gate, active, _ *Ticket) { gate.ReleaseBytes(active, 0, nil) }, nil},
		"raised":  {func(gate *Gate, _, waiting *Ticket) { gate.RaiseClass(waiting, workclass.Hot) }, nil},
		"expired": {func(*Gate, *Ticket, *Ticket) { time.Sleep(maxQueueDelay) }, wire.ErrOverloaded},
		"canceled twice": {func(gate *Gate, _, waiting *Ticket) {
			gate.ReleaseBytes(waiting, 0, nil)
			gate.ReleaseBytes(waiting, 0, nil)
		}, context.Canceled},
	} {
		synctest.Test(t, func(t *testing.T) {
			loops, err := eventloop.NewGroup(eventloop.Options{MaxLoopCount: 1})
			if err != nil {
				t.Fatal(err)
			}
			defer loops.Close()
			gate := NewGate()
			var active [minOperationCount]Ticket
			active[minOperationCount-1].Operation.SizeBytes = maxLimitBytes
			for index := range active {
				active[index].Class = workclass.NewCold
				if !gate.ReserveBytes(&active[index]) {
					t.Fatalf("index=%d was not granted", index)
				}
			}
			runCount := 0
			waiting := Ticket{Class: workclass.NewCold, Loop: loops.SelectLoop(), Task: eventloop.TaskFunc(func(*eventloop.Loop) { runCount++ })}
			if gate.ReserveBytes(&waiting) {
				t.Fatal("a full window granted a ticket")
			}
			testCase.endWait(gate, &active[minOperationCount-1], &waiting)
			synctest.Wait()
			if runCount != 1 || !errors.Is(waiting.Err, testCase.expectedErr) {
				t.Errorf("%s: runCount=%d err=%v expectedErr=%v", name, runCount, waiting.Err, testCase.expectedErr)
			}
			gate.ReleaseBytes(&waiting, 0, nil)
			for index := range active {
				gate.ReleaseBytes(&active[index], 0, nil)
			}
			time.Sleep(2 * maxQueueDelay)
			if usedBytes := gate.coldWindow.getClientBytes() + gate.hotWindow.getClientBytes(); usedBytes != 0 || runCount != 1 {
				t.Errorf("%s: after every release, usedBytes=%d runCount=%d", name, usedBytes, runCount)
			}
		})
	}
}

func TestWaitsForACoreDoNotShrinkTheWindow(t *testing.T) {
	for _, testCase := range []struct {
		sizeBytes       int64
		queueTime       time.Duration
		hitCount        int
		expectsDecrease bool
	}{
		{256 << 10, 0, 1000, true}, {256 << 10, minStallTime, 0, true}, {256 << 10, minStallTime, 1000, false},
		{8 << 10, 0, 0, true}, {8 << 10, minStallTime, 0, true}, {8 << 10, minStallTime, 1000, false},
		{8 << 10, 0, 1000, false}, {8 << 10, 0, 60, false}, // Only the holders wait for a core.
	} {
		synctest.Test(t, func(t *testing.T) {
			gate := NewGate()
			operation := Operation{Priority: wire.PriorityNew, SizeBytes: testCase.sizeBytes, TargetLatency: 200 * time.Millisecond}
			for range 10 {
				_ = runCold(t.Context(), gate, operation, func() error {
					runTurn(gate, 400*time.Millisecond, testCase.queueTime, testCase.hitCount)
					return nil
				})
			}
			if limitBytes := gate.coldWindow.limit.bytes; (limitBytes < initialLimitBytes) != testCase.expectsDecrease {
				t.Errorf("testCase=%+v limitBytes=%d", testCase, limitBytes)
			}
		})
	}
}

func TestSmallRebuildsOnAFullLinkShrinkTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate()
		operation := Operation{Priority: wire.PriorityNew, SizeBytes: 8 << 10, TargetLatency: 200 * time.Millisecond}
		for range 10 {
			_ = runCold(t.Context(), gate, operation, func() error {
				runTurn(gate, 500*time.Millisecond, 0, 1000)
				return nil
			})
		}
		if limitBytes := gate.coldWindow.limit.bytes; !gate.HasViewers() || limitBytes >= initialLimitBytes {
			t.Errorf("hasViewers=%t limitBytes=%d, expected viewers and a decreased limit", gate.HasViewers(), limitBytes)
		}
	})
}
