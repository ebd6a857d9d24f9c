package eventloop

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/workclass"
)

func TestJobsLeaveInOrderOfClassAndThenOfArrival(t *testing.T) {
	var jobs classQueues
	for index, class := range []workclass.Class{workclass.Batch, workclass.Started, workclass.Hot, workclass.Started, workclass.FirstChunk, workclass.Hot} {
		jobs.pushJob(&runningJob{class: class, queuedAt: Instant(index)})
	}
	var actualOrder []Instant
	for jobs.length > 0 {
		actualOrder = append(actualOrder, jobs.popJob().queuedAt)
	}
	if expectedOrder := []Instant{2, 5, 4, 1, 3, 0}; !slices.Equal(actualOrder, expectedOrder) {
		t.Errorf("actualOrder=%v expectedOrder=%v", actualOrder, expectedOrder)
	}
}

func TestHotJobsDoNotStarveAnotherClass(t *testing.T) {
	var jobs classQueues
	jobs.pushJob(&runningJob{class: workclass.Batch})
	for index := range maxOvertakeCount + 1 {
		jobs.pushJob(&runningJob{class: workclass.Hot, queuedAt: Instant(1 + index)})
		if class := jobs.popJob().class; (class == workclass.Batch) != (index == maxOvertakeCount) {
			t.Errorf("index=%d class=%v, expected batch only at index=%d", index, class, maxOvertakeCount)
		}
	}
}

func TestWaitTimeIgnoresJobsOfNoViewer(t *testing.T) {
	var queue jobQueue
	queue.jobs.pushJob(&runningJob{class: workclass.Background})
	queue.jobs.pushJob(&runningJob{class: workclass.Started, queuedAt: time.Second})
	queue.jobs.pushJob(&runningJob{class: workclass.Hot, queuedAt: 2 * time.Second})
	if waitTime := queue.getWaitTime(3 * time.Second); waitTime != 2*time.Second {
		t.Errorf("waitTime=%v, expected 2s", waitTime)
	}
}
