package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// pinWithClockOffset stores a pin whose version is offset ahead, on the fewest candidates that acknowledge it.
func (cluster *cluster) pinWithClockOffset(subject *video, offset time.Duration) {
	cluster.storePinEntry(subject, newPinEntry(offset), 0, 1, 3, 4, 6)
}

func (cluster *cluster) interruptDemotion(subject *video) {
	cluster.delaySteps(3*time.Second, func(current step) bool { return isRequest(current, wire.Commit) })
	ctx, cancel := context.WithTimeout(cluster.ctx, time.Second)
	defer cancel()
	if err := cluster.getProcess(cluster.getSpareNode(0)).dataPath.Demoter.Demote(ctx, subject.id); !errors.Is(err, context.DeadlineExceeded) {
		cluster.t.Errorf("err=%v, expected a timeout", err)
	}
}

func TestInterruptedDemotionKeepsLaterPinAtAnyClockOffset(t *testing.T) {
	for name, sendRequests := range map[string]func(*cluster, *video){
		"pin is ahead": func(cluster *cluster, subject *video) {
			cluster.interruptDemotion(subject)
			cluster.pinWithClockOffset(subject, time.Hour)
		},
		"demotion is ahead": func(cluster *cluster, subject *video) {
			cluster.pinWithClockOffset(subject, time.Hour)
			cluster.interruptDemotion(subject)
			cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject := cluster.createHotVideo()
				sendRequests(cluster, subject)
				time.Sleep(time.Minute)
				cluster.requirePinOnCandidates(t, subject)
			})
		})
	}
}

func TestPromotionThatOneRegionDelaysKeepsLaterDemotion(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
		delayed := cluster.selectNodes(func(member *node) bool { return member.region == 2 })
		cluster.delaySteps(3*time.Second, func(current step) bool { return isRequest(current, wire.Pin, delayed...) })
		var promotion errgroup.Group
		promotion.Go(func() error { return cluster.pinVideo(gateway, subject, time.Hour, 0, 1, 2) })
		time.Sleep(time.Second)
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(1), subject))
		if err := promotion.Wait(); !errors.Is(err, wire.ErrSuperseded) {
			t.Errorf("err=%v, expected ErrSuperseded", err)
		}
		time.Sleep(time.Minute)
		cluster.requireSuccess(cluster.checkNotPinned(subject))
	})
}

// A resumed node reads a request from its socket, and the end of that connection directly afterwards.
func TestRequestOfClosedConnectionChangesNoPin(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		pinned, cold, dataPath := cluster.createPromotedVideo(), cluster.createColdVideo(), cluster.getProcess(cluster.getSpareNode(0)).dataPath
		for _, sendRequest := range []func(context.Context) error{
			func(ctx context.Context) error { return dataPath.Demoter.Demote(ctx, pinned.id) },
			func(ctx context.Context) error {
				return dataPath.Promoter.Pin(ctx, []videoid.ID{cold.id}, []int{0}, time.Hour)[0]
			},
		} {
			ctx, cancel := context.WithTimeout(cluster.ctx, time.Millisecond)
			if err := sendRequest(ctx); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("err=%v, expected a timeout", err)
			}
			cancel()
		}
		time.Sleep(time.Minute)
		cluster.requirePinOnCandidates(t, pinned)
		cluster.requireSuccess(cluster.checkNotPinned(cold))
	})
}

// The second delay exceeds the time for which a step waits once it has its quorum.
func TestDemotionExceedsVersionThatOnlySlowCandidatesKnow(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 5 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject, delayed := cluster.createHotVideo(), cluster.getHolders(0, 1, 3, 4, 6)
				cluster.pinWithClockOffset(subject, time.Hour)
				cluster.delaySteps(delay, func(current step) bool {
					return isRequest(current, wire.ReadPins, delayed...) || isRequest(current, wire.PullPins)
				})
				if err := cluster.demoteVideo(cluster.getSpareNode(1), subject); err != nil {
					cluster.fail(subject, "the later request has failed: %v", err)
				}
				time.Sleep(time.Minute)
				cluster.requireSuccess(cluster.checkNotPinned(subject))
			})
		})
	}
}
