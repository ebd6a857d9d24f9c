package devcluster

import (
	"context"
	"errors"
	"fmt"

	"github.com/coralreel/coralreel/internal/control/provision"
)

// addLockName keeps concurrent calls of Add from choosing the same names and
// ports, while other commands, such as the Heal that restores a quorum, can run.
const addLockName = "add.lock"

// Add adds count nodes to region, and returns once they are in the cluster map and serve.
func (c *Cluster) Add(ctx context.Context, region string, count int) error {
	regionIndex, err := parseRegion(region)
	if err != nil {
		return err
	}
	if count < 1 || count > maxPort/portsPerProcess {
		return fmt.Errorf("count=%d: expected 1 to %d", count, maxPort/portsPerProcess)
	}
	var added []*process
	err = c.withLock(ctx, addLockName, func() error {
		if err := c.provisionNodes(ctx, regionIndex, count); err != nil {
			return err
		}
		return c.updateManifest(ctx, func(m *manifest) error {
			added = m.addProcesses(kindNode, regionIndex, count)
			if err := c.applyNetwork(ctx, m); err != nil {
				return err
			}
			return c.startProcesses(ctx, m, added)
		})
	})
	if err != nil {
		return err
	}
	err = c.waitUntilServing(ctx, added)
	return errors.Join(err, c.updateManifest(context.WithoutCancel(ctx), func(*manifest) error { return nil }))
}

// provisionNodes registers the next count nodes of region and writes their
// directories. It leaves the manifest unchanged, so a failed Add can be repeated.
func (c *Cluster) provisionNodes(ctx context.Context, region, count int) error {
	m, err := c.readManifest()
	if err != nil {
		return err
	}
	if len(selectProcesses(selectKind(m.Processes, kindNode), c.isRunning)) == 0 {
		return c.newStoppedError()
	}
	firstPort := m.getNextPort()
	m.addProcesses(kindNode, region, count)
	if err := checkPortRange(firstPort, m.getNextPort()); err != nil {
		return err
	}
	m.Processes = selectMembers(m.Processes)
	_, _, err = provision.AddNodes(ctx, m.buildTopology(), c.layout.getDeploymentDirectory())
	return err
}
