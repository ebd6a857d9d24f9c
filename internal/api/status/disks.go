package status

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

const (
	// A disk is slow if one of its latencies is over that minimum, and over slowFactor times the median of its class.
	// An fsync also waits for the other writes in the drive's cache, so its minimum is higher.
	slowFactor          = 4
	minSlowReadLatency  = 20 * time.Millisecond
	minSlowWriteLatency = 100 * time.Millisecond
)

// DiskState is the most severe condition of a disk.
type DiskState string

// The states, the most severe first.
const (
	DiskFailed     DiskState = "failed"
	DiskStalled    DiskState = "stalled"
	DiskSlow       DiskState = "slow"
	DiskFull       DiskState = "full"
	DiskNearlyFull DiskState = "nearly_full"
	DiskHealthy    DiskState = "healthy"
)

// Disk describes one volume of a node.
type Disk struct {
	Directory string `json:"directory"`
	Class     string `json:"class"`
	// State is set by the collecting node, because DiskSlow depends on all other disks.
	State     DiskState `json:"state,omitempty"`
	Failure   string    `json:"failure,omitempty"`
	IsStalled bool      `json:"stalled"`
	// The sizes are 0 for a failed disk.
	AllocatedBytes int64 `json:"allocated_bytes"`
	LimitBytes     int64 `json:"limit_bytes"`
	AvailableBytes int64 `json:"available_bytes"`
	// The first two are those of the fastest recent probes. SyncLatencySeconds is a recent median, or 0 without writes.
	ReadLatencySeconds  float64 `json:"read_latency_seconds"`
	WriteLatencySeconds float64 `json:"write_latency_seconds"`
	SyncLatencySeconds  float64 `json:"sync_latency_seconds"`
}

func (disk Disk) isWorking() bool { return disk.Failure == "" && !disk.IsStalled }

func (disk Disk) isNearlyFull() bool {
	return tierSpace{disk.LimitBytes, disk.AvailableBytes}.isNearlyFull()
}

func (disk Disk) isFull() bool {
	return disk.isNearlyFull() && disk.AvailableBytes <= typicalVideoBytes
}

func (report *Report) hasStalledDisk() bool {
	return slices.ContainsFunc(report.Disks, func(disk Disk) bool { return disk.IsStalled })
}

func convertDisks(disks []blobstore.Disk) (converted []Disk) {
	for _, disk := range disks {
		described := Disk{
			Directory: disk.Directory, Class: disk.Class, IsStalled: disk.IsStalled,
			AllocatedBytes: disk.AllocatedBytes, LimitBytes: disk.LimitBytes, AvailableBytes: disk.AvailableBytes,
			ReadLatencySeconds: disk.ReadLatency.Seconds(), WriteLatencySeconds: disk.WriteLatency.Seconds(),
			SyncLatencySeconds: disk.SyncLatency.Seconds(),
		}
		if disk.Failure != nil {
			described.Failure = disk.Failure.Error()
		}
		converted = append(converted, described)
	}
	return converted
}

// classifyDisks sets the State of every disk.
func (cluster *Cluster) classifyDisks() {
	hasSlowReads := cluster.newOutlierTest(minSlowReadLatency, func(disk Disk) float64 { return disk.ReadLatencySeconds })
	hasSlowWrites := cluster.newOutlierTest(minSlowWriteLatency, func(disk Disk) float64 { return disk.WriteLatencySeconds })
	for index := range cluster.Nodes {
		for diskIndex, disk := range cluster.Nodes[index].Disks {
			cluster.Nodes[index].Disks[diskIndex].State = disk.computeState(hasSlowReads(disk) || hasSlowWrites(disk))
		}
	}
}

// newOutlierTest returns a function that reports whether a disk's latency is over minLatency, and far above that of its class.
func (cluster *Cluster) newOutlierTest(minLatency time.Duration, getSeconds func(Disk) float64) func(Disk) bool {
	latenciesByClass := map[string][]float64{}
	for index := range cluster.Nodes {
		for _, disk := range cluster.Nodes[index].Disks {
			if getSeconds(disk) > 0 {
				latenciesByClass[disk.Class] = append(latenciesByClass[disk.Class], getSeconds(disk))
			}
		}
	}
	mediansByClass := map[string]float64{}
	for class, latencies := range latenciesByClass {
		slices.Sort(latencies)
		mediansByClass[class] = latencies[(len(latencies)-1)/2]
	}
	return func(disk Disk) bool {
		return getSeconds(disk) > max(minLatency.Seconds(), slowFactor*mediansByClass[disk.Class])
	}
}

func (disk Disk) computeState(isSlow bool) DiskState {
	switch {
	case disk.Failure != "":
		return DiskFailed
	case disk.IsStalled:
		return DiskStalled
	case isSlow:
		return DiskSlow
	case !disk.isNearlyFull():
		return DiskHealthy
	case disk.isFull():
		return DiskFull
	}
	return DiskNearlyFull
}

func listDiskChecks() []check {
	return []check{
		{"stalled_disks", "Stalled disks", func(cluster *Cluster) Finding {
			return cluster.describeDisks(func(_ *Node, disk Disk) bool { return disk.State == DiskStalled }, "A disk does not answer: %s.",
				"Check the kernel log and the file system of that disk. It returns to service by itself once it answers.")
		}},
		{"slow_disks", "Slow disks", func(cluster *Cluster) Finding {
			return cluster.describeDisks(func(_ *Node, disk Disk) bool { return disk.State == DiskSlow },
				"A disk is much slower than the others of its class: %s.",
				"Check the health and the other users of that disk, and replace it if it stays slow.")
		}},
		{"full_disks", "Full disks", func(cluster *Cluster) Finding {
			return cluster.describeDisks(func(node *Node, disk Disk) bool {
				return (disk.State == DiskFull || disk.State == DiskNearlyFull) && !isFull(node) && !isNearlyFull(node)
			}, "A disk has under a tenth of its space free: %s.", freeSpaceStep)
		}},
	}
}

// detectFailedDisks names only the node if its Disks, which are read after FailedVolumes, show no failure.
func detectFailedDisks(cluster *Cluster) (finding Finding) {
	var failedNames, openingNames, openingNodes []string
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		opening := node.selectDiskNames(func(_ *Node, disk Disk) bool { return disk.isOpening() })
		if openingNames = append(openingNames, opening...); node.FailedVolumes > int64(len(opening)) {
			diskNames := node.listDisksOrName(func(_ *Node, disk Disk) bool { return disk.State == DiskFailed && !disk.isOpening() })
			failedNames, finding.Nodes = append(failedNames, diskNames...), append(finding.Nodes, node.Name)
		} else if opening != nil {
			openingNodes = append(openingNodes, node.Name)
		}
	}
	finding.Nodes = append(finding.Nodes, openingNodes...)
	if openingNames != nil {
		finding.Verdict, finding.Summary = VerdictDegraded, "A disk is still opening: "+formatNames(openingNames)+"."
		finding.FirstStep = "Wait, unless the kernel log shows errors for that disk: it may be rebuilding its index."
	}
	if failedNames != nil {
		finding.Verdict, finding.Summary = VerdictDegraded, strings.TrimSpace("A disk has failed: "+formatNames(failedNames)+". "+finding.Summary)
		finding.FirstStep = "'coralreel status --node " + finding.Nodes[0] + "' shows the error. Mount or replace that disk, and restart the node."
	}
	return finding
}

func (disk Disk) isOpening() bool { return disk.Failure == blobstore.ErrOpening.Error() }

// listDisksOrName returns the names of the disks that match, or the node's name if none does.
func (node *Node) listDisksOrName(matches func(*Node, Disk) bool) []string {
	if names := node.selectDiskNames(matches); names != nil {
		return names
	}
	return []string{node.Name}
}

func (node *Node) selectDiskNames(matches func(*Node, Disk) bool) (names []string) {
	for _, disk := range node.Disks {
		if matches(node, disk) {
			names = append(names, node.Name+":"+disk.Directory)
		}
	}
	return names
}

// describeDisks returns the finding for the disks that match. summaryFormat has one %s, for their names.
func (cluster *Cluster) describeDisks(matches func(*Node, Disk) bool, summaryFormat, firstStep string) Finding {
	var names, nodeNames []string
	for index := range cluster.Nodes {
		if diskNames := cluster.Nodes[index].selectDiskNames(matches); diskNames != nil {
			names, nodeNames = append(names, diskNames...), append(nodeNames, cluster.Nodes[index].Name)
		}
	}
	if names == nil {
		return Finding{}
	}
	return Finding{Verdict: VerdictDegraded, Summary: fmt.Sprintf(summaryFormat, formatNames(names)), FirstStep: firstStep, Nodes: nodeNames}
}
