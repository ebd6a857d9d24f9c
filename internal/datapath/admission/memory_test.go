package admission

import "testing"

func TestSoftLimitAndShortageFollowTheMemoryInUse(t *testing.T) {
	gate := NewGate()
	for _, testCase := range []struct {
		liveHeapMiB, indexMiB, expectedLimitMiB int64
		expectsShortage                         bool
	}{
		{40, 0, 576, false},
		{800, 0, 1300, false},
		{1180, 0, 1792, false},
		{1181, 0, 1792, true},
		{1800, 0, 2050, true}, // The limit stays above the live heap.
		{3180, 2000, 3792, false},
		{3181, 2000, 3792, true},
	} {
		sample := MemorySample{LiveHeapBytes: testCase.liveHeapMiB << 20, NonHeapBytes: 100 << 20, IndexBytes: testCase.indexMiB << 20}
		gate.ObserveMemory(sample)
		limitMiB := sample.ComputeSoftLimit() >> 20
		if limitMiB != testCase.expectedLimitMiB || gate.HasMemoryShortage() != testCase.expectsShortage {
			t.Errorf("testCase=%+v limitMiB=%d hasShortage=%t", testCase, limitMiB, gate.HasMemoryShortage())
		}
	}
}

func TestHighOperatorLimitRaisesTheAllowance(t *testing.T) {
	for operatorLimitMiB, expectedUsedMiB := range map[int64]int64{512: 3000, 1792: 3000, 3792: 1000} {
		sample := MemorySample{LiveHeapBytes: 3000 << 20, OperatorLimitBytes: operatorLimitMiB << 20}
		if usedMiB := sample.GetUsedBytes() >> 20; usedMiB != expectedUsedMiB {
			t.Errorf("operatorLimitMiB=%d usedMiB=%d expectedUsedMiB=%d", operatorLimitMiB, usedMiB, expectedUsedMiB)
		}
	}
}

func TestLowOperatorLimitLowersTheAllowance(t *testing.T) {
	gate := NewGate()
	for operatorLimitMiB, expectedMiB := range map[int64]int64{0: 1280, 16: 128, 448: 320, 896: 640, 1792: 1280, 2792: 2280, 1 << 42: 1<<42 - 512} {
		for _, excessMiB := range []int64{0, 1} {
			sample := MemorySample{LiveHeapBytes: (expectedMiB + excessMiB) << 20, OperatorLimitBytes: operatorLimitMiB << 20}
			if gate.ObserveMemory(sample); gate.HasMemoryShortage() != (excessMiB > 0) || !sample.IsNearShortage() {
				t.Errorf("operatorLimitMiB=%d excessMiB=%d hasShortage=%t", operatorLimitMiB, excessMiB, gate.HasMemoryShortage())
			}
		}
	}
}
