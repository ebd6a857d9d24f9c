package loadgen

import (
	"math"
	"net"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// The times for which a request is assumed to occupy its connection.
	localRequestSeconds       = 0.005
	crossRegionRequestSeconds = 0.15
	preopenConcurrency        = 256
)

// estimateInFlightCount returns the mean number of requests in flight at the workload's highest rate, by Little's law.
func (workload Workload) estimateInFlightCount() float64 {
	crossRegionRate := workload.getUploadRate()
	if workload.Pattern == PatternCold {
		crossRegionRate += workload.Rate
	} else if workload.Pattern.hasMixShares() {
		crossRegionRate += workload.Rate * (1 - mixHotShare - mixRecentShare)
	}
	return (workload.getReadRate()+workload.Viral.Rate)*localRequestSeconds + crossRegionRate*crossRegionRequestSeconds
}

// openConnections fills the pools for a mean of inFlightCount requests, so that a step of the rate
// measures the cluster and not the generator's dials. It skips a node that does not answer.
func (c *client) openConnections(inFlightCount float64) {
	var group errgroup.Group
	group.SetLimit(preopenConcurrency)
	for _, r := range c.regions {
		shareCount := len(c.regions) * len(r.endpoints)
		mean := inFlightCount / float64(shareCount)
		connectionCount := min(int(mean+4*math.Sqrt(mean))+1, max(1, maxIdleConnectionCount/shareCount))
		for _, e := range r.endpoints {
			group.Go(func() error { return c.fillPool(e, connectionCount) })
		}
	}
	_ = group.Wait() // The run's own requests detect a failed node.
}

// fillPool sends a request on each connection, because a server soon closes one that never had any.
func (c *client) fillPool(e *endpoint, connectionCount int) error {
	var connections []net.Conn
	defer func() {
		for _, connection := range connections {
			e.releaseConnection(connection, true)
		}
	}()
	for range connectionCount {
		deadline := time.Now().Add(probeTimeout)
		connection, err := e.acquireConnection(c.dialContext, deadline)
		if err != nil {
			return err
		}
		_ = connection.SetDeadline(deadline) // fails only on a closed connection, as the request will
		if response, err := e.requestHealth(connection); !response.isReusable {
			e.releaseConnection(connection, false)
			return err
		}
		connections = append(connections, connection)
	}
	return nil
}
