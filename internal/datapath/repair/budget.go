package repair

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/time/rate"

	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// burstsPerSecond makes a batch write at most a third of a second's bytes.
	burstsPerSecond = 3
	// DefaultBytesPerSecond limits the work that restores no redundancy, such as a handoff, if BytesPerSecond is 0.
	DefaultBytesPerSecond = 160 << 20
)

// SetRate replaces BytesPerSecond, also for the remaining bytes of the work that is waiting. It replaces the limiter,
// which would otherwise repay the reservations of a high rate at a low one, for hours.
func (repairer *Repairer) SetRate(bytesPerSecond int64) {
	repairer.limitsRebuilds.Store(bytesPerSecond > 0)
	bytesPerSecond = cmp.Or(bytesPerSecond, DefaultBytesPerSecond)
	repairer.limiter.Store(rate.NewLimiter(rate.Limit(bytesPerSecond), int(bytesPerSecond/burstsPerSecond+1)))
}

// waitForRebuildBudget is waitForBudget for lost records. Without BytesPerSecond, they take the time that viewers leave
// in the queues of the disks and on the cores.
func (repairer *Repairer) waitForRebuildBudget(ctx context.Context, videoCount int, costBytes int64) {
	if repairer.Pacer.Wait(ctx, videoCount, costBytes); repairer.limitsRebuilds.Load() {
		repairer.waitForRate(ctx, costBytes)
	}
}

// waitForBudget is the limit on handoff and heads: BytesPerSecond, and less while
// the process waits for cores.
func (repairer *Repairer) waitForBudget(ctx context.Context, videoCount int, costBytes int64) {
	repairer.Pacer.Wait(ctx, videoCount, costBytes)
	repairer.waitForRate(ctx, costBytes)
}

func (repairer *Repairer) waitForRate(ctx context.Context, costBytes int64) {
	for costBytes > 0 {
		limiter := repairer.limiter.Load()
		stepBytes := min(costBytes, int64(limiter.Burst()))
		if err := limiter.WaitN(ctx, int(stepBytes)); err != nil {
			return
		}
		costBytes -= stepBytes
	}
}

// WaitForWriteBudget counts writtenBytes of another package's work toward BytesPerSecond.
func (repairer *Repairer) WaitForWriteBudget(ctx context.Context, writtenBytes int64) {
	repairer.waitForBudget(ctx, 0, writtenBytes)
}

// chargeBatch counts writtenBytes toward the limits of this node and of its slot's new holder, to which many nodes may hand off.
func (handoff *handoff) chargeBatch(ctx context.Context, writtenBytes int64) {
	var charges sync.WaitGroup
	defer charges.Wait()
	for _, holders := range handoff.view.Groups[handoff.group].Slots {
		if holders.Previous != handoff.view.Self {
			continue
		}
		charges.Go(func() {
			for request := (wire.RepairBytes{SizeBytes: writtenBytes}); request.SizeBytes > 0; {
				admitted, err := peer.Call(ctx, handoff.view, holders.Node, wire.ChargeRepair, &request, replicate.GetBulkOptions())
				if err != nil || admitted.SizeBytes <= 0 {
					return // The limit of this node still applies.
				}
				request.SizeBytes -= admitted.SizeBytes
			}
		})
	}
	handoff.waitForBudget(ctx, 0, writtenBytes)
}

// handleChargeRepair admits at most one burst, so that a large record does not outlast the call's timeout.
func (repairer *Repairer) handleChargeRepair(ctx context.Context, _ peer.Origin, request *wire.RepairBytes) (*wire.RepairBytes, error) {
	admittedBytes := min(request.SizeBytes, int64(repairer.limiter.Load().Burst()))
	repairer.waitForRate(ctx, admittedBytes)
	return &wire.RepairBytes{SizeBytes: admittedBytes}, nil
}
