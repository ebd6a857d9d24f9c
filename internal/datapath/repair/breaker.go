package repair

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// breakerOpenRoundCount is the number of round intervals for which a breaker stays open.
const breakerOpenRoundCount = 3

// breakers has a circuit breaker for each peer, which a timeout opens. A node with a stalled disk
// answers pings, so the transport regards it as responsive, and every batch would wait for it. It is
// safe for concurrent use.
type breakers struct {
	openedAt sync.Map // time.Time by clustermap.NodeIndex
}

func (breakers *breakers) isOpen(node clustermap.NodeIndex) bool {
	openedAt, isKnown := breakers.openedAt.Load(node)
	return isKnown && time.Since(openedAt.(time.Time)) < breakerOpenRoundCount*roundInterval
}

// selectSlots returns those of slots whose holders are responsive and have a closed breaker.
func (breakers *breakers) selectSlots(view peer.View, group uint32, slots clustermap.SlotSet) clustermap.SlotSet {
	for slot := range slots.All() {
		if node := view.GetNode(group, slot); !view.IsResponsive(node) || breakers.isOpen(node) {
			slots = slots.Without(slot)
		}
	}
	return slots
}

// recordFailures takes the slots whose holders failed a call that took duration. Less than callTimeout
// opens no breaker. Nor does an unresponsive holder, whose recovery the transport detects.
func (breakers *breakers) recordFailures(view peer.View, group uint32, failed clustermap.SlotSet, duration time.Duration) {
	if duration < callTimeout {
		return
	}
	for slot := range view.GetResponsiveSlots(group, failed).All() {
		breakers.openedAt.Store(view.GetNode(group, slot), time.Now())
	}
}

// callAny calls the nodes with closed breakers in order, until a call succeeds.
func (breakers *breakers) callAny(nodes []clustermap.NodeIndex, call func(clustermap.NodeIndex) error) error {
	err := fmt.Errorf("recent calls have timed out: nodes=%v: %w", nodes, wire.ErrFailed)
	for _, node := range nodes {
		if breakers.isOpen(node) {
			continue
		}
		if err = call(node); err == nil {
			break
		}
		if errors.Is(err, context.DeadlineExceeded) {
			breakers.openedAt.Store(node, time.Now())
		}
	}
	return err
}
