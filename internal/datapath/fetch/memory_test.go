package fetch

import (
	"testing"
	"testing/synctest"

	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
)

type discardingReceiver struct{}

func (discardingReceiver) HandleAnswer(*eventloop.Loop, *Answer) {}

// Each element of turns lists the events of one step of the loop.
func TestCanceledFetchLeavesNoReservation(t *testing.T) {
	const cancelEvent, grantEvent = "cancel", "grant"
	cluster := &silentCluster{clusterMap: placementtest.CreateMap(t, 3, 3)}
	id, _ := videotest.GenerateVideo(1, 0, 1000)
	for _, turns := range [][][]string{
		{{cancelEvent}, {grantEvent}}, {{cancelEvent, grantEvent}}, {{grantEvent, cancelEvent}}, {{grantEvent}, {cancelEvent}},
	} {
		synctest.Test(t, func(t *testing.T) {
			fetch := createIdleFetch(t, cluster)
			fetch.receiver = discardingReceiver{}
			fetch.machine.goal.Request.Range.ID = id
			fetch.machine.retryAt = StartTimeout // The machine begins no round after the grant.
			budget := &fetch.fetcher.budgets[queueReplica]
			wholeBudget, _ := budget.reserveMemory(fetch, queueCapacityBytes)
			if isGranted := fetch.ReserveMemory(queueReplica); isGranted {
				t.Fatal("a full budget granted memory")
			}
			actions := map[string]func(){cancelEvent: fetch.CancelFetch, grantEvent: wholeBudget.Release}
			loop := fetch.loop
			for _, events := range turns {
				loop.Post(eventloop.TaskFunc(func(*eventloop.Loop) {
					for _, event := range events {
						actions[event]()
					}
				}))
				synctest.Wait()
			}
			if budget.usedBytes != 0 || budget.waits.Len() != 0 {
				t.Errorf("turns=%v: usedBytes=%d waitCount=%d", turns, budget.usedBytes, budget.waits.Len())
			}
		})
	}
}
