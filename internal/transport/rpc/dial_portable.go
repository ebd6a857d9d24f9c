//go:build !linux

package rpc

import "syscall"

// deferPortSelection does nothing: only Linux can bind an address without reserving a port.
func deferPortSelection(string, string, syscall.RawConn) error { return nil }

// tuneForBulk does nothing: only Linux has BBR.
func (*socket) tuneForBulk() {}
