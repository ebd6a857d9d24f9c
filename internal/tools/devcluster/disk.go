package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"time"

	"github.com/coralreel/coralreel/internal/platform/diskfault"
)

// isDiskSelected reports whether DiskFault.Class selects the disk with that index in layout.getDataDirectories.
func isDiskSelected(class string, diskIndex int) bool {
	if diskIndex == 0 {
		return class == "" || class == "fast"
	}
	return class == "" || class == "capacity" || class == "capacity-"+strconv.Itoa(diskIndex)
}

// DiskFault describes what SetDiskFault injects.
type DiskFault struct {
	Name  string        // one of diskfault.ListKindNames
	Class string        // "fast", "capacity", or one disk from "capacity-1" on; empty: all disks
	Delay time.Duration // of each operation of a slow disk
}

func (l layout) getDiskFaultPath(p *process) string { return l.getPath("run", p.Name+".disk") }

// SetDiskFault replaces the fault on the disks of targets, which are nodes or regions. The fault is in
// effect when it returns, and lasts until it is replaced, the node is wiped or Up runs.
func (c *Cluster) SetDiskFault(ctx context.Context, fault DiskFault, targets ...string) error {
	kind, err := diskfault.ParseKind(fault.Name)
	switch {
	case err != nil:
		return err
	case kind == diskfault.KindSlow && fault.Delay <= 0:
		return fmt.Errorf("delay=%v: expected a positive duration", fault.Delay)
	}
	return c.updateTargets(ctx, targets, func(_ *manifest, processes []*process) error {
		nodes := selectKind(processes, kindNode)
		if len(nodes) == 0 {
			return fmt.Errorf("targets=%q include no node: the disks of controllers take no faults", targets)
		}
		lastIndex, isKnownClass := max(nodes[0].CapacityDiskCount, 1), false
		for diskIndex := range lastIndex + 1 {
			isKnownClass = isKnownClass || isDiskSelected(fault.Class, diskIndex)
		}
		if !isKnownClass {
			return fmt.Errorf("class=%q: expected fast, capacity, or capacity-N with N from 1 to %d", fault.Class, lastIndex)
		}
		for _, node := range nodes {
			if err := c.setNodeDiskFault(node, fault.Class, diskfault.Fault{Kind: kind, Delay: fault.Delay}); err != nil {
				return fmt.Errorf("%s (restart it if an older release started it): %w", node.Name, err)
			}
		}
		return nil
	})
}

func (c *Cluster) setNodeDiskFault(node *process, class string, fault diskfault.Fault) error {
	control, err := diskfault.OpenControl(c.layout.getDiskFaultPath(node))
	if err != nil {
		return err
	}
	defer control.Close()
	for diskIndex, directory := range c.layout.getDataDirectories(node) {
		if !isDiskSelected(class, diskIndex) {
			continue
		}
		if fault.Kind == diskfault.KindBadSectors {
			if fault.BadSectors, err = diskfault.DrawSectors(directory); err != nil {
				return err
			}
		}
		control.SetFault(diskIndex, fault)
	}
	return nil
}

// clearDiskFaults skips the processes that have no control file.
func (c *Cluster) clearDiskFaults(processes []*process) error {
	for _, node := range selectKind(processes, kindNode) {
		if err := c.setNodeDiskFault(node, "", diskfault.Fault{}); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// createDiskFaultFile keeps the faults in an existing control file, and returns the node's environment entry.
func (c *Cluster) createDiskFaultFile(node *process) (string, error) {
	file, err := os.OpenFile(c.layout.getDiskFaultPath(node), os.O_CREATE, 0o600)
	if err != nil {
		return "", err
	}
	return diskfault.ControlFileVariable + "=" + file.Name(), file.Close()
}
