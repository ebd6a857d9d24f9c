package status

import (
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

const (
	// A disk is slow if a latency is over minSlowLatency, and over slowFactor times the median of its class.
	slowFactor     = 4
	minSlowLatency = 20 * time.Millisecond
	// maxObservationAge is the time after its last read for which a node's view of slow peers counts.
	maxObservationAge = 10 * time.Second
)

// Disk is the responsiveness of one healthy volume. A latency is a recent median, or 0 if the disk was idle.
type Disk struct {
	Directory          string  `json:"directory"`
	Class              string  `json:"class"`
	IsStalled          bool    `json:"stalled"`
	ReadLatencySeconds float64 `json:"read_latency_seconds"`
	SyncLatencySeconds float64 `json:"sync_latency_seconds"`
}

func (disk Disk) getLatencies() [2]float64 {
	return [2]float64{disk.ReadLatencySeconds, disk.SyncLatencySeconds}
}

func convertDisks(disks []blobstore.Disk) (converted []Disk) {
	for _, disk := range disks {
		converted = append(converted, Disk{disk.Directory, disk.Class, disk.IsStalled, disk.ReadLatency.Seconds(), disk.SyncLatency.Seconds()})
	}
	return converted
}

func detectStalledDisks(cluster *Cluster) Finding {
	return cluster.describeDisks(func(disk Disk) bool { return disk.IsStalled }, "A disk does not answer: %s.",
		"Check the kernel log and the file system of that disk. It returns to service by itself once it answers.")
}

func detectSlowDisks(cluster *Cluster) Finding {
	type series struct {
		class     string
		operation int // index into getLatencies
	}
	latencies := map[series][]float64{}
	for _, node := range cluster.Nodes {
		for _, disk := range node.Disks {
			for operation, latency := range disk.getLatencies() {
				if key := (series{disk.Class, operation}); latency > 0 {
					latencies[key] = append(latencies[key], latency)
				}
			}
		}
	}
	for _, values := range latencies {
		slices.Sort(values)
	}
	isSlow := func(disk Disk) bool {
		for operation, latency := range disk.getLatencies() {
			if values := latencies[series{disk.Class, operation}]; latency > minSlowLatency.Seconds() && latency > slowFactor*values[(len(values)-1)/2] {
				return !disk.IsStalled
			}
		}
		return false
	}
	return cluster.describeDisks(isSlow, "A disk is much slower than the others of its class: %s.",
		"Check the health and the other users of that disk, and replace it if it stays slow.")
}

// describeDisks returns the finding for the disks that match. summaryFormat has one %s, for their names.
func (cluster *Cluster) describeDisks(matches func(Disk) bool, summaryFormat, firstStep string) Finding {
	var names []string
	for _, node := range cluster.Nodes {
		for _, disk := range node.Disks {
			if matches(disk) {
				names = append(names, node.Name+":"+disk.Directory)
			}
		}
	}
	if len(names) == 0 {
		return Finding{}
	}
	return Finding{
		Verdict: VerdictDegraded, Summary: fmt.Sprintf(summaryFormat, formatNames(names)), FirstStep: firstStep,
		Nodes: cluster.selectNodeNames(func(node *Node) bool { return slices.ContainsFunc(node.Disks, matches) }),
	}
}

// areNeighbors reports whether two nodes read fragments from each other without crossing regions.
func areNeighbors(clusterMap *clustermap.Map, left, right clustermap.NodeIndex) bool {
	return left != right && clusterMap.Nodes[left].Region == clusterMap.Nodes[right].Region && clusterMap.Nodes[left].Cell == clusterMap.Nodes[right].Cell
}

// listSlowNeighbors returns nil if this node has not read from its region lately.
func listSlowNeighbors(view peer.View) (slow []clustermap.NodeIndex) {
	if time.Since(view.GetLink(view.Self).GetLastReadTime()) > maxObservationAge {
		return nil
	}
	for index := range view.Nodes {
		if node := clustermap.NodeIndex(index); areNeighbors(view.Map, view.Self, node) && view.IsSlow(node) {
			slow = append(slow, node)
		}
	}
	return slow
}

// isSlow reports whether most of the reachable neighbors of node get late answers from it. One
// observer does not suffice, because all peers of a slow machine seem late to it.
func (reports nodeReports) isSlow(clusterMap *clustermap.Map, node clustermap.NodeIndex) bool {
	neighborCount, observerCount := 0, 0
	for other, report := range reports {
		if areNeighbors(clusterMap, node, other) {
			if neighborCount++; slices.Contains(report.SlowNeighbors, node) {
				observerCount++
			}
		}
	}
	return 2*observerCount > neighborCount
}
