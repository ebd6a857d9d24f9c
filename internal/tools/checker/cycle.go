package checker

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

// schedule runs the cycles of a run. Each of its methods starts, and succeeds, only with a whole fault budget.
type schedule struct {
	*runner
	random, budgetRandom *rand.Rand
	roundCount           int
}

func (s *schedule) hasNextRound() bool {
	return s.roundCount < s.MinRoundCount || s.client.getTime() < s.Duration
}

func (s *schedule) runCycle(ctx context.Context) error {
	status, err := s.client.getStatus(ctx, s.listMembers()[0])
	if err != nil {
		return err
	}
	if err := s.runSteps(ctx, drawReplacement(s.random, s.regions)); err != nil {
		return err
	}
	if err := s.waitForRepair(ctx); err != nil {
		return err
	}
	lasting, first := drawOpening(s.budgetRandom, s.regions, status.countCapacityDisks())
	return s.runWithFaults(ctx, lasting, func() error {
		s.lastingFaults = lasting.inject
		defer func() { s.lastingFaults = nil }()
		if err := s.waitForRepair(ctx); err != nil {
			return err
		}
		err := s.runRound(ctx, first)
		for err == nil && s.roundCount%roundsPerCycle != 0 && s.hasNextRound() {
			next := drawRound(s.random, s.regions)
			next.exhaustBudget(s.regions, s.budgetRandom.IntN(2) == 0)
			wait.Sleep(ctx, faultFreePeriod)
			err = s.runRound(ctx, next)
		}
		return err
	})
}

func (s *schedule) runRound(ctx context.Context, current round) error {
	s.roundCount++
	return s.runWithFaults(ctx, current, func() error {
		s.auditSample(ctx, current.connected)
		err := s.runSteps(ctx, current.exhaust)
		if err == nil && len(current.exhaust) > 0 {
			s.auditSample(ctx, current.survivors)
		}
		return err
	})
}

// runWithFaults injects and holds the faults of current, runs action, undoes them and waits for repair.
func (s *schedule) runWithFaults(ctx context.Context, current round, action func() error) error {
	err := s.runSteps(ctx, current.inject)
	if err == nil && wait.Sleep(ctx, current.holdTime) {
		err = action()
	}
	// An interrupted run also leaves the cluster whole.
	undoErr := s.runSteps(context.WithoutCancel(ctx), current.undo)
	if err != nil && !errors.Is(err, errNotRepaired) {
		return errors.Join(err, undoErr)
	}
	if undoErr != nil {
		return undoErr
	}
	return cmp.Or(s.waitForRepair(ctx), err)
}

func (s *schedule) auditSample(ctx context.Context, nodes []string) {
	videos, _ := s.library.getVideos()
	s.auditVideos(ctx, sampleVideos(videos), nodes)
}
