package config

import (
	"fmt"
	"net"
)

// CheckNodeListeners returns the error that binding a node's listeners would cause, as far as it shows without binding.
func (c *Config) CheckNodeListeners() error {
	return checkListeners([]listener{
		{"network.listen_address", c.Network.ListenAddress},
		{"http.listen_address", c.HTTP.ListenAddress},
		{"admin.listen_address", c.Admin.ListenAddress},
	})
}

// CheckControllerListeners is CheckNodeListeners for a controller.
func (c *Config) CheckControllerListeners() error {
	return checkListeners([]listener{
		{"network.listen_address", c.Network.ListenAddress},
		{"controller.peer_listen_address", c.Controller.PeerListenAddress},
		{"controller.metrics_listen_address", c.Controller.MetricsListenAddress},
	})
}

type listener struct{ key, address string }

func checkListeners(listeners []listener) error {
	isWildcard := func(address *net.TCPAddr) bool { return address.IP == nil || address.IP.IsUnspecified() }
	var addresses []*net.TCPAddr
	for _, listener := range listeners {
		address, err := net.ResolveTCPAddr("tcp", listener.address) // An empty one has port 0.
		if err != nil {
			return fmt.Errorf("%s=%q: %w", listener.key, listener.address, err)
		}
		for index, other := range addresses {
			if address.Port != 0 && address.Port == other.Port && (address.IP.Equal(other.IP) || isWildcard(address) || isWildcard(other)) {
				return fmt.Errorf("%s=%q and %s=%q use the same port", listeners[index].key, listeners[index].address, listener.key, listener.address)
			}
		}
		addresses = append(addresses, address)
	}
	return nil
}
