package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

// requirePinOnCandidates checks the three candidates of region 0, and its replicas.
func (cluster *cluster) requirePinOnCandidates(t *testing.T, subject *video) {
	t.Helper()
	for _, candidate := range cluster.getHolders(0, 1, 2) {
		if !cluster.getProcess(candidate).dataPath.Pins.IsPinned(subject.id) {
			cluster.fail(subject, "node=%s has no pin", candidate.name)
		}
	}
	cluster.requireSuccess(cluster.checkPromotion(subject))
}

// The third candidate has only the earlier pin when the release arrives.
func TestAbandonedDemotionKeepsLaterPinThatThirdCandidateLacks(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0, 1, 2))
		time.Sleep(6 * time.Second)
		third := cluster.getHolder(2)
		cluster.setInterceptor(func(current step) error {
			if isRequest(current, wire.PullPins) || isRequest(current, wire.WritePins, third) {
				return errInjected
			}
			if isRequest(current, wire.Commit) {
				time.Sleep(3 * time.Second)
			}
			return nil
		})
		ctx, cancel := context.WithTimeout(cluster.ctx, time.Second)
		defer cancel()
		if err := cluster.getProcess(cluster.getSpareNode(0)).dataPath.Demoter.Demote(ctx, subject.id); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("err=%v, expected a timeout", err)
		}
		cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0))
		time.Sleep(time.Minute)
		cluster.setInterceptor(nil)
		time.Sleep(time.Minute)
		cluster.requirePinOnCandidates(t, subject)
	})
}

// The second delay exceeds the duration of a lease.
func TestDelayedReleaseKeepsLaterPin(t *testing.T) {
	for _, delay := range []time.Duration{8 * time.Second, 15 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject, delayed := cluster.createHotVideo(), cluster.getHolder(2)
				cluster.delaySteps(delay, func(current step) bool { return isRequest(current, wire.Release, delayed) })
				ctx, cancel := context.WithTimeout(cluster.ctx, 2*time.Second)
				defer cancel()
				if err := cluster.getProcess(cluster.getSpareNode(0)).dataPath.Demoter.Demote(ctx, subject.id); !errors.Is(err, context.DeadlineExceeded) {
					cluster.requireSuccess(err)
				}
				cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0))
				time.Sleep(2 * time.Minute)
				cluster.requirePinOnCandidates(t, subject)
			})
		})
	}
}

func TestDemotionWithDelayedCommitAndReleaseKeepsLaterPin(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		cluster.delaySteps(3*time.Second, func(current step) bool { return isRequest(current, wire.Commit) || isRequest(current, wire.Release) })
		ctx, cancel := context.WithTimeout(cluster.ctx, time.Second)
		defer cancel()
		if err := cluster.getProcess(cluster.getSpareNode(0)).dataPath.Demoter.Demote(ctx, subject.id); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("err=%v, expected a timeout", err)
		}
		cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(1), subject, time.Hour, 0))
		time.Sleep(time.Minute)
		cluster.requireSuccess(cluster.checkPromotion(subject))
	})
}
