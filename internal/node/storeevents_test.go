package node

import (
	"fmt"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

type eventRecorder []string

func (recorder *eventRecorder) HandleLoss(keys []blobstore.Key) {
	*recorder = append(*recorder, fmt.Sprintf("loss keyCount=%d", len(keys)))
}

func (recorder *eventRecorder) HandleVolumeChange() { *recorder = append(*recorder, "volume change") }

func TestStoreEventsDuringStartReachDataPath(t *testing.T) {
	var queue storeEventQueue
	var actual eventRecorder
	queue.reportLoss(nil)
	queue.reportVolumeChange()
	queue.setHandler(&actual)
	queue.reportLoss(make([]blobstore.Key, 1))
	if expected := (eventRecorder{"loss keyCount=0", "volume change", "loss keyCount=1"}); !slices.Equal(actual, expected) {
		t.Errorf("actualEvents=%q expectedEvents=%q", actual, expected)
	}
}
