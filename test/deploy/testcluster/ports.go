package testcluster

import (
	"net"
	"strconv"
	"testing"

	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

const (
	loopbackHost = "127.0.0.1"
	// Ports are reserved in blocks, by the same UDP markers as those of package devcluster.
	firstPort     = 26000
	portsPerBlock = 100
)

// ReservePorts returns the first of portCount free loopback ports. Until the test ends, no other test and no
// `coralreel dev up --base-port 0` takes or probes them, even while the test's own processes are stopped.
func ReservePorts(t testing.TB, portCount int) (basePort int) {
	return reservePorts(t, loopbackHost, 0, portCount)
}

// reservePorts waits for the ports from fixedBasePort, or for any range if fixedBasePort is 0.
func reservePorts(t testing.TB, host string, fixedBasePort, portCount int) (basePort int) {
	basePorts, err := devcluster.ListPortBlocks(firstPort)
	if Require(t, err); fixedBasePort != 0 {
		basePorts = []int{fixedBasePort}
	}
	WaitUntil(t, "a range of ports is free", func() (err error) {
		for _, basePort = range basePorts {
			if err = reserveRange(t, host, basePort, basePort+portCount); err == nil {
				break
			}
		}
		return err
	})
	return basePort
}

// reserveRange binds each block's marker before it probes that block's TCP ports.
func reserveRange(t testing.TB, host string, basePort, endPort int) error {
	var markers []net.PacketConn
	closeMarkers := func() {
		for _, marker := range markers {
			_ = marker.Close()
		}
	}
	for port := basePort; port < endPort; port++ {
		address := net.JoinHostPort(host, strconv.Itoa(port))
		if (port-basePort)%portsPerBlock == 0 {
			marker, err := net.ListenPacket("udp", address)
			if err != nil {
				closeMarkers()
				return err
			}
			markers = append(markers, marker)
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			closeMarkers()
			return err
		}
		Require(t, listener.Close())
	}
	t.Cleanup(closeMarkers)
	return nil
}
