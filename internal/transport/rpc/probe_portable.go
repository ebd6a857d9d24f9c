//go:build !linux

package rpc

// isOutputAcknowledged is false on the systems that cannot tell, which only starts probes sooner.
func (socket *socket) isOutputAcknowledged() bool { return false }
