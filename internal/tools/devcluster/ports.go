package devcluster

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"time"
)

// Each process owns portsPerProcess consecutive ports. The simulator listens on the external ones.
const (
	portsPerProcess = 4

	nodePublicOffset   = 0
	nodeAdminOffset    = 1
	nodeRPCOffset      = 2
	nodeExternalOffset = 3

	controllerRPCOffset          = 0
	controllerPeerOffset         = 1
	controllerExternalOffset     = 2
	controllerExternalPeerOffset = 3

	simulatorControlOffset = 0
)

const (
	loopbackHost          = "127.0.0.1"
	controllerMetricsHost = "127.0.0.2"
	maxPort               = 65535

	// Automatic base ports are aligned to blocks. The search starts at firstAutomaticPort, and wraps to minAutomaticPort.
	firstAutomaticPort = 22000
	minAutomaticPort   = 10000
	portsPerBlock      = 100
	spareProcessCount  = 10

	// A killed process releases its PID file slightly before its sockets.
	portReleaseTimeout = time.Second
)

func formatAddress(port int) string { return net.JoinHostPort(loopbackHost, strconv.Itoa(port)) }

func (p *process) getAddress(offset int) string { return formatAddress(p.Port + offset) }
func (p *process) getAdminURL() string          { return "http://" + p.getAddress(nodeAdminOffset) }

func (p *process) getURL() string {
	if p.UsesTLS {
		return "https://" + p.getAddress(nodePublicOffset)
	}
	return "http://" + p.getAddress(nodePublicOffset)
}

// getMetricsAddress returns a controller's metrics address. All its ports are taken on loopbackHost.
func (p *process) getMetricsAddress() string {
	return net.JoinHostPort(controllerMetricsHost, strconv.Itoa(p.Port))
}

// getListenAddresses returns the addresses that the process p binds.
func (m *manifest) getListenAddresses(p *process) []string {
	switch p.Kind {
	case kindNode:
		return []string{p.getAddress(nodePublicOffset), p.getAddress(nodeAdminOffset), p.getAddress(nodeRPCOffset)}
	case kindGateway:
		return []string{p.getAddress(nodePublicOffset), p.getAddress(nodeAdminOffset)}
	case kindController:
		return []string{p.getAddress(controllerRPCOffset), p.getAddress(controllerPeerOffset), p.getMetricsAddress()}
	default:
		addresses := []string{p.getAddress(simulatorControlOffset)}
		for _, route := range m.buildNetworkConfig(p).Routes {
			addresses = append(addresses, route.ListenAddress)
		}
		return addresses
	}
}

// checkListenAddresses fails unless the stopped processes can bind their addresses.
func (m *manifest) checkListenAddresses(ctx context.Context, processes []*process) error {
	for _, p := range processes {
		for _, address := range m.getListenAddresses(p) {
			if err := retryUntilSuccess(ctx, portReleaseTimeout, func(context.Context) error { return checkAddress(address) }); err != nil {
				return fmt.Errorf("cannot start %s, because its port is unavailable: %w", p.Name, err)
			}
		}
	}
	return nil
}

// checkPortRange fails unless the ports from firstPort up to, but excluding, endPort are free.
func checkPortRange(firstPort, endPort int) error {
	if firstPort < 1 || endPort-1 > maxPort {
		return fmt.Errorf("ports %d to %d are outside the range 1 to %d", firstPort, endPort-1, maxPort)
	}
	for port := firstPort; port < endPort; port++ {
		if err := checkAddress(formatAddress(port)); err != nil {
			return fmt.Errorf("ports %d to %d must be free: %w", firstPort, endPort-1, err)
		}
	}
	return nil
}

func checkAddress(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

// reserveBasePort finds free blocks for processCount processes. The reservation holds one
// UDP port of each block, which turns concurrent callers away and leaves every TCP port free.
func reserveBasePort(processCount int) (basePort int, reservation []io.Closer, err error) {
	blockCount := (processCount+spareProcessCount)*portsPerProcess/portsPerBlock + 1
	blockPorts, err := ListPortBlocks(firstAutomaticPort)
	if err != nil {
		return 0, nil, err
	}
	endPort := 0
	for _, blockPort := range blockPorts {
		if blockPort != endPort {
			closeAll(reservation)
			reservation = nil
		}
		endPort = blockPort + portsPerBlock
		marker, err := net.ListenPacket("udp", formatAddress(blockPort))
		if err == nil {
			reservation = append(reservation, marker)
			err = checkPortRange(blockPort, endPort)
		}
		if err != nil {
			closeAll(reservation)
			reservation = nil
		} else if len(reservation) == blockCount {
			return endPort - blockCount*portsPerBlock, reservation, nil
		}
	}
	closeAll(reservation)
	return 0, nil, fmt.Errorf("no %d consecutive ports are free from %d to %d", blockCount*portsPerBlock, minAutomaticPort, maxPort)
}

// ListPortBlocks returns the first port of each block, starting at preferredPort. The blocks of ephemeral ports come
// last, because any outgoing connection can take such a port while its process is not listening.
func ListPortBlocks(preferredPort int) ([]int, error) {
	var firstEphemeralPort, lastEphemeralPort int
	text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if err == nil {
		_, err = fmt.Sscan(string(text), &firstEphemeralPort, &lastEphemeralPort)
	}
	if err != nil {
		return nil, fmt.Errorf("read the range of ephemeral ports: %w", err)
	}
	const portCount = (maxPort + 1 - minAutomaticPort) / portsPerBlock * portsPerBlock
	var safePorts, ephemeralPorts []int
	for offset := 0; offset < portCount; offset += portsPerBlock {
		port := minAutomaticPort + (preferredPort-minAutomaticPort+offset)%portCount
		if port+portsPerBlock <= firstEphemeralPort || port > lastEphemeralPort {
			safePorts = append(safePorts, port)
		} else {
			ephemeralPorts = append(ephemeralPorts, port)
		}
	}
	return append(safePorts, ephemeralPorts...), nil
}

func closeAll(closers []io.Closer) {
	for _, closer := range closers {
		_ = closer.Close()
	}
}
