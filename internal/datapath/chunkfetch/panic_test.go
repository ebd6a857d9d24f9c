package chunkfetch

import (
	"errors"
	"testing"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestFlightOfALeaderThatPanicsIsAbandoned(t *testing.T) {
	var table Table
	chunkRange := wire.ChunkRange{Count: 1}
	led, _ := table.Join(chunkRange)
	joined, _ := table.Join(chunkRange)
	defer func() {
		if cause := recover(); cause == nil || table.Contains(chunkRange.ID, 0) {
			t.Fatalf("cause=%v, expected a panic and an empty table", cause)
		}
		if err := joined.Wait(t.Context()); !errors.Is(err, ErrAbandoned) {
			t.Errorf("err=%v", err)
		}
	}()
	_ = led.RunFetch(func() (Answer, bool) { panic("injected") })
}
