package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
)

// Kill sends SIGKILL to targets, which are process names or regions, and returns once they have ended.
func (c *Cluster) Kill(ctx context.Context, targets ...string) error {
	return c.updateTargets(ctx, targets, func(_ *manifest, processes []*process) error {
		return c.killProcesses(ctx, processes)
	})
}

// Pause sends SIGSTOP to those of targets that are running.
func (c *Cluster) Pause(ctx context.Context, targets ...string) error {
	return c.signalTargets(ctx, targets, syscall.SIGSTOP)
}

// Resume sends SIGCONT to those of targets that are running.
func (c *Cluster) Resume(ctx context.Context, targets ...string) error {
	return c.signalTargets(ctx, targets, syscall.SIGCONT)
}

// Wipe kills targets and deletes their data. Their next start is as a replacement.
func (c *Cluster) Wipe(ctx context.Context, targets ...string) error {
	return c.updateTargets(ctx, targets, func(_ *manifest, processes []*process) error {
		if err := c.killProcesses(ctx, processes); err != nil {
			return err
		}
		if err := c.clearDiskFaults(processes); err != nil {
			return err
		}
		return forEachProcess(ctx, processes, maxConcurrentRequests, func(_ context.Context, p *process) error {
			p.FormatFlag = replaceFlag
			for _, directory := range c.layout.getDataDirectories(p) {
				if err := os.RemoveAll(directory); err != nil {
					return fmt.Errorf("wipe %s: %w", p.Name, err)
				}
			}
			return nil
		})
	})
}

// Restart kills targets if they are running, starts them, and returns once each
// serves or has exited. The error for one that exited wraps ErrExited.
func (c *Cluster) Restart(ctx context.Context, targets ...string) error {
	var restarted []*process
	err := c.updateTargets(ctx, targets, func(m *manifest, processes []*process) error {
		restarted = processes
		if err := c.killProcesses(ctx, processes); err != nil {
			return err
		}
		if err := c.applyNetwork(ctx, m); err != nil {
			return err
		}
		return c.startProcesses(ctx, m, processes)
	})
	if err != nil {
		return err
	}
	err = c.waitUntilServing(ctx, restarted)
	return errors.Join(err, c.updateManifest(context.WithoutCancel(ctx), func(*manifest) error { return nil }))
}

func (c *Cluster) signalTargets(ctx context.Context, targets []string, signal syscall.Signal) error {
	return c.updateTargets(ctx, targets, func(_ *manifest, processes []*process) error {
		_, err := c.signalProcesses(processes, signal)
		return err
	})
}

// updateTargets runs action only if every target is valid.
func (c *Cluster) updateTargets(ctx context.Context, targets []string, action func(*manifest, []*process) error) error {
	return c.updateManifest(ctx, func(m *manifest) error {
		processes, err := m.resolveTargets(targets)
		if err != nil {
			return err
		}
		return action(m, processes)
	})
}

// Cut silently stops the traffic on the link between two regions, or on both links of one region.
func (c *Cluster) Cut(ctx context.Context, regions ...string) error {
	if len(regions) == 0 {
		return errors.New("cut: expected one or two regions")
	}
	return c.setLinks(ctx, regions, true)
}

// Heal ends the cut of the link between two regions, of both links of one region, or of all links.
func (c *Cluster) Heal(ctx context.Context, regions ...string) error {
	return c.setLinks(ctx, regions, false)
}

// setLinks changes every link that has all of the named regions among its two ends.
func (c *Cluster) setLinks(ctx context.Context, names []string, isCut bool) error {
	var regions []int
	for _, name := range names {
		region, err := parseRegion(name)
		if err != nil {
			return err
		}
		if len(regions) == 2 || slices.Contains(regions, region) {
			return fmt.Errorf("regions=%q: expected at most two different regions", names)
		}
		regions = append(regions, region)
	}
	return c.updateManifest(ctx, func(m *manifest) error {
		if len(c.selectStopped(m.Processes)) == len(m.Processes) {
			return c.newStoppedError()
		}
		for first := range regionNames {
			for second := range first {
				if !slices.ContainsFunc(regions, func(region int) bool { return region != first && region != second }) {
					m.Cuts.Set(first, second, isCut)
				}
			}
		}
		return c.applyNetwork(ctx, m)
	})
}

func (c *Cluster) newStoppedError() error {
	return fmt.Errorf("the cluster in %q is not running: start it with 'coralreel dev up'", c.layout)
}
