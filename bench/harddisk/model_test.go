package main

import (
	"testing"
	"time"
)

func TestDriveChargesSeeksAndTransfersInArrivalOrder(t *testing.T) {
	modelled := drive{parameters: parameters{accessTime: 8 * time.Millisecond, bytesPerSecond: 1e6}}
	now := time.Unix(1, 0)
	previous := now
	for index, step := range []struct {
		kind                                    operationKind
		offset, sizeBytes, expectedMilliseconds int64
	}{
		{kindRead, 10_000, 2000, 10},
		{kindRead, 20_000, 1000, 9},
		{kindRead, 12_000, 1000, 1}, // It continues the first stream.
		{kindFlush, 0, 0, 0},
		{kindWrite, 30_000, 1000, 9},
		{kindRead, 40_000, 1000, 9},
		{kindFlush, 0, 0, 8},
		{kindRead, 50_000, 1000, 9},
		{kindRead, 21_000, 1000, 9}, // Four other streams have replaced the second.
	} {
		completedAt := modelled.submitOperation(now, step.kind, step.offset, step.sizeBytes)
		if actual := completedAt.Sub(previous).Round(time.Millisecond).Milliseconds(); actual != step.expectedMilliseconds {
			t.Errorf("index=%d: actualMilliseconds=%d expectedMilliseconds=%d", index, actual, step.expectedMilliseconds)
		}
		previous = completedAt
	}
}
