// Package netsim simulates the links between regions on loopback.
//
// The simulator is a TCP proxy with one listener per route. A route knows the
// region of its target, and a connection's source address identifies the region
// of its client. Between different regions:
//
//   - Bytes, end of stream and resets arrive in order, half a round trip after
//     they were sent.
//   - Each direction of a link has the configured Bandwidth, of which its busy connections get equal
//     shares; their senders block. Without one, a connection carries maxQueuedBytes per half round trip.
//   - A new connection carries nothing for one round trip, like a TCP handshake.
//   - While the link is cut, nothing arrives and nothing is lost. The one exception
//     is a connection that its client closes before the handshake has crossed the
//     link: the target never learns of it.
//
// A Bandwidth counts TCP payload, across all simulator processes. A full link queues 20 ms, plus 0.25 ms per busy
// connection, and the proxy's socket holds up to 256 KiB more of each. An unlimited connection has up to 64 MiB in
// flight per direction. Each connection takes two file descriptors, so a cluster that is too large for `ulimit -Hn`
// is created with several simulators, and one of over 24 nodes per region with one for every five nodes.
// `go test -run '^$' -bench .` in this package measures the proxy's own delay and throughput.
package netsim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"
)

// RegionCount is the number of simulated regions.
const RegionCount = 3

const acceptRetryInterval = 100 * time.Millisecond

// Route forwards the connections of ListenAddress to TargetAddress, which is in Region.
type Route struct {
	ListenAddress string `json:"listen_address"`
	TargetAddress string `json:"target_address"`
	Region        int    `json:"region"`
}

// Cuts holds, for each pair of regions, whether their link is cut. Set keeps it symmetric.
type Cuts [RegionCount][RegionCount]bool

// Set cuts or heals the link between two regions. A region has no link to itself.
func (cuts *Cuts) Set(firstRegion, secondRegion int, isCut bool) {
	if firstRegion != secondRegion {
		cuts[firstRegion][secondRegion], cuts[secondRegion][firstRegion] = isCut, isCut
	}
}

// GetSourceAddress returns the IP address from which the processes of region must connect.
func GetSourceAddress(region int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 0, byte(region + 1), 1})
}

// Simulator proxies connections between regions.
type Simulator struct {
	ctx        context.Context
	cancel     context.CancelFunc
	logger     *slog.Logger
	links      [RegionCount][RegionCount]*link
	buffers    sync.Pool // of *readBuffer
	goroutines sync.WaitGroup

	mutex     sync.Mutex
	listeners map[string]net.Listener // by Route.ListenAddress
}

// New returns a simulator with no routes, no cuts and unlimited bandwidth.
func New(roundTrip time.Duration, schedule *Schedule, logger *slog.Logger) *Simulator {
	s := &Simulator{logger: logger, listeners: map[string]net.Listener{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.buffers.New = func() any { return new(readBuffer) }
	for source := range RegionCount {
		for destination := range RegionCount {
			s.links[source][destination] = &link{idleTime: &schedule[source][destination]}
			if source != destination {
				s.links[source][destination].delay = roundTrip / 2
			}
		}
	}
	return s
}

// SetBandwidth limits each direction of every link between two regions, open connections included.
func (s *Simulator) SetBandwidth(bandwidth Bandwidth) {
	for source := range RegionCount {
		for destination := range RegionCount {
			if source != destination {
				s.links[source][destination].bandwidth.Store(int64(bandwidth))
			}
		}
	}
}

// Apply sets the cuts and starts to listen on those routes that are new.
func (s *Simulator) Apply(routes []Route, cuts Cuts) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for source := range RegionCount {
		for destination := range RegionCount {
			s.links[source][destination].setCut(cuts[source][destination])
		}
	}
	for _, route := range routes {
		if s.listeners[route.ListenAddress] != nil {
			continue
		}
		if route.Region < 0 || route.Region >= RegionCount {
			return fmt.Errorf("add route: listenAddress=%s: region=%d is out of range", route.ListenAddress, route.Region)
		}
		listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(s.ctx, "tcp", route.ListenAddress)
		if err != nil {
			return fmt.Errorf("add route: %w", err)
		}
		s.listeners[route.ListenAddress] = listener
		context.AfterFunc(s.ctx, func() { _ = listener.Close() })
		s.goroutines.Go(func() { s.acceptConnections(listener, route) })
	}
	return nil
}

// Close closes every listener and connection. Apply must not run during or after it.
func (s *Simulator) Close() {
	s.cancel()
	s.goroutines.Wait()
}

func (s *Simulator) acceptConnections(listener net.Listener, route Route) {
	for {
		client, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			s.logger.Error("accept failed; each connection needs two file descriptors (ulimit -n)", "error", err)
			time.Sleep(acceptRetryInterval)
			continue
		}
		s.goroutines.Go(func() { s.serveConnection(client.(*net.TCPConn), route) })
	}
}
