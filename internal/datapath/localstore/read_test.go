package localstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/readtrace"
)

func TestOnlyASlowDiskReadIsTraced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		if trace := TraceDiskRead(startedAt, true); trace != nil {
			t.Errorf("trace=%+v for a fast read, expected nil", trace)
		}
		time.Sleep(time.Second)
		if trace := TraceDiskRead(startedAt, false); trace != nil {
			t.Errorf("trace=%+v without wantsTrace, expected nil", trace)
		}
		if trace := TraceDiskRead(startedAt, true); trace == nil || trace.Durations[readtrace.PhaseDisk] != time.Second {
			t.Errorf("trace=%+v, expected one second in PhaseDisk", trace)
		}
	})
}
