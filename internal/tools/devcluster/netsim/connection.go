package netsim

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

const dialTimeout = 10 * time.Second

// serveConnection proxies client to the target of route until both directions have ended.
func (s *Simulator) serveConnection(client *net.TCPConn, route Route) {
	sourceRegion, hasRegion := findRegion(client.RemoteAddr().(*net.TCPAddr).AddrPort().Addr())
	if !hasRegion {
		s.logger.Error("connection refused: its source address is in no region, so it would bypass delays and cuts",
			"source_address", client.RemoteAddr(), "listen_address", route.ListenAddress)
		resetConnection(client)
		return
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = client.Close() })

	// Reading starts before the handshake, to detect a client that gives up during
	// a cut. Otherwise every retry would hold a file descriptor until the cut ends.
	forward := s.newDelayLine(s.links[sourceRegion][route.Region])
	clientEnded := make(chan struct{})
	readers.Go(func() {
		defer close(clientEnded)
		forward.receive(ctx, client)
	})
	if !simulateHandshake(ctx, forward.link, clientEnded) {
		return
	}
	connection, err := (&net.Dialer{Timeout: dialTimeout, KeepAlive: -1}).DialContext(ctx, "tcp", route.TargetAddress)
	if err != nil {
		forward.link.waitUntilHealed(ctx, clientEnded) // The link may have been cut during the dial.
		resetConnection(client)
		return
	}
	server := connection.(*net.TCPConn)
	context.AfterFunc(ctx, func() { _ = server.Close() })

	backward := s.newDelayLine(s.links[route.Region][sourceRegion])
	readers.Go(func() { backward.receive(ctx, server) })
	var writers sync.WaitGroup
	writers.Go(func() { backward.deliver(ctx, client) })
	// Bytes that the client wrote during the handshake depart only now.
	if wait.Sleep(ctx, forward.link.delay) {
		forward.deliver(ctx, server)
	}
	writers.Wait()
}

// simulateHandshake waits for a SYN and its acknowledgement to cross the link.
func simulateHandshake(ctx context.Context, link *link, clientEnded <-chan struct{}) bool {
	return link.waitUntilHealed(ctx, clientEnded) && wait.Sleep(ctx, 2*link.delay) && link.waitUntilHealed(ctx, clientEnded)
}

func findRegion(sourceAddress netip.Addr) (region int, isFound bool) {
	for region := range RegionCount {
		if sourceAddress.Unmap() == GetSourceAddress(region) {
			return region, true
		}
	}
	return 0, false
}

// resetConnection closes connection with RST instead of FIN. It may be closed already.
func resetConnection(connection *net.TCPConn) {
	_ = connection.SetLinger(0)
	_ = connection.Close()
}
