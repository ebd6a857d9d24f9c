package diskqueue

import (
	"testing"
	"time"
)

func TestRepairLeavesOneSlotWhileStartsAreRare(t *testing.T) {
	for sinceStart, expectedCount := range map[time.Duration]int{10 * time.Second: 1, 2 * repairActivityPeriod: minDepth} {
		var disk queue
		disk.addRequest(0, &Request{Class: ClassStart})
		disk.endRequest(10*time.Millisecond, disk.dispatchNext(0))
		for range 2 * minDepth {
			disk.addRequest(sinceStart, &Request{Class: ClassRepair})
			disk.dispatchNext(sinceStart)
		}
		if len(disk.active) != expectedCount {
			t.Errorf("sinceStart=%v: activeCount=%d expectedCount=%d", sinceStart, len(disk.active), expectedCount)
		}
	}
}
