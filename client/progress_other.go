//go:build !linux

package client

import (
	"net"
	"time"
)

// getSendIdleTime needs Linux's TCP_INFO. Elsewhere only the writes to the socket count as progress.
func getSendIdleTime(net.Conn) (idleTime time.Duration, isKnown bool) { return 0, false }
