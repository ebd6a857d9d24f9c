package chunkfetch

import (
	"context"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// backupDelay is the wait after which sources that still answer pings are no better than unresponsive ones.
const backupDelay = health.UnresponsiveTimeout

// Exchange runs a Plan on the goroutine that needs its result.
type Exchange struct {
	View  peer.View
	Timer *Timer
	// IsFromDisk says that the sources answer from their own disks, so that a late reply is their fault.
	IsFromDisk bool
	// addBackups, unless it is nil, appends sources to a plan that still waits after backupDelay.
	addBackups func()

	mutex     sync.Mutex // Guards Plan and hasEnded during Run.
	Plan      Plan
	hasEnded  bool
	startedAt time.Time
	alarm     alarm
}

type sentRequest struct {
	index  int
	cancel func()
}

// Run returns once the plan has ended, or with the error of ctx. send starts the request to the source at
// index, whose outcome must reach Receive. Its result, unless it is nil, cancels that request.
func (exchange *Exchange) Run(ctx context.Context, send func(index int) (cancel func())) error {
	exchange.Plan.LocalNode, exchange.Plan.LocalRegion = exchange.View.Self, exchange.View.Region
	exchange.startedAt, exchange.alarm.trigger = time.Now(), wait.NewTrigger()
	asked, requests := make([]int, 0, 16), make([]sentRequest, 0, 16)
	err := ctx.Err()
	var now, checkDelay time.Duration
	for ; err == nil; now = time.Since(exchange.startedAt) {
		exchange.mutex.Lock()
		asked, checkDelay = exchange.Plan.Advance(now, &exchange.View, asked[:0])
		if checkDelay > 0 && now >= backupDelay && exchange.addBackups != nil {
			exchange.addBackups()
			exchange.addBackups = nil
			asked, checkDelay = exchange.Plan.Advance(now, &exchange.View, asked)
		}
		exchange.mutex.Unlock()
		if checkDelay == 0 {
			break
		}
		for _, index := range asked {
			requests = append(requests, sentRequest{index: index, cancel: send(index)})
		}
		exchange.Timer.addAlarm(&exchange.alarm, exchange.startedAt.Add(now+checkDelay))
		select {
		case <-exchange.alarm.trigger:
		case <-ctx.Done():
			err = ctx.Err()
		}
		exchange.Timer.removeAlarm(&exchange.alarm)
	}
	exchange.abandonRequests(requests)
	return err
}

func (exchange *Exchange) abandonRequests(requests []sentRequest) {
	exchange.mutex.Lock()
	exchange.hasEnded = true
	exchange.mutex.Unlock()
	plan := &exchange.Plan
	for _, request := range requests {
		source := &plan.Sources[request.index]
		if source.state != statePending {
			continue
		}
		if exchange.IsFromDisk && plan.IsComplete() && plan.isLate(time.Since(exchange.startedAt), request.index) {
			exchange.View.RecordResponse(source.Node, true)
		}
		if request.cancel != nil {
			request.cancel()
		}
	}
}

// Receive takes the parts that the source at index has delivered, and returns the latency of its reply.
// Unless the exchange has ended, it calls keep, whose writes are visible once Run returns.
func (exchange *Exchange) Receive(index int, parts clustermap.SlotSet, keep func()) (latency time.Duration) {
	now, plan := time.Since(exchange.startedAt), &exchange.Plan
	exchange.mutex.Lock()
	defer exchange.mutex.Unlock()
	if !exchange.hasEnded {
		if keep(); plan.Receive(now, index, parts) {
			exchange.alarm.trigger.Fire()
		}
		if exchange.IsFromDisk && parts != 0 {
			exchange.View.RecordResponse(plan.Sources[index].Node, plan.isLate(now, index))
		}
	}
	return now - plan.Sources[index].sentAt
}
