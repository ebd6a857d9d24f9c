package e2e

import (
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// droppingLink is a TCP proxy to one node. It breaks the connection that carries each dropBytes-th byte of its clients.
type droppingLink struct {
	url, target string
	dropBytes   int64
	// waitsForNode hides a drop from the client until the node has read the earlier bytes, so that no count depends on timing.
	waitsForNode bool
	// onDrop may be nil. It precedes the drop, and gets its number from 1.
	onDrop func(dropNumber int64)

	sentBytes  atomic.Int64
	lastSentAt atomic.Pointer[time.Time]
}

func (c cluster) startLink(nodeName string, link *droppingLink) *droppingLink {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.requireSuccess(err)
	c.Cleanup(func() { _ = listener.Close() })
	link.url, link.target = "http://"+listener.Addr().String(), strings.TrimPrefix(c.getNode(nodeName).URL, "http://")
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go link.relay(client.(*net.TCPConn))
		}
	}()
	return link
}

func (link *droppingLink) relay(client *net.TCPConn) {
	defer client.Close()
	node, err := net.Dial("tcp", link.target)
	if err != nil {
		return
	}
	defer node.Close()
	var isDropped atomic.Bool
	var responses sync.WaitGroup
	responses.Go(func() {
		buffer := make([]byte, 32<<10)
		for {
			byteCount, err := node.Read(buffer)
			if !isDropped.Load() {
				_, _ = client.Write(buffer[:byteCount])
			}
			if err != nil && !isDropped.Load() {
				_ = client.CloseWrite()
			}
			if err != nil {
				return
			}
		}
	})
	if !link.forwardUntilDrop(node, client) {
		return
	}
	isDropped.Store(true)
	if link.onDrop != nil {
		link.onDrop(link.sentBytes.Load() / link.dropBytes)
	}
	if _ = node.(*net.TCPConn).CloseWrite(); link.waitsForNode {
		responses.Wait()
	}
	_ = client.SetLinger(0)
}

// forwardUntilDrop reports false if either side has closed first.
func (link *droppingLink) forwardUntilDrop(node io.Writer, client io.Reader) (isDue bool) {
	buffer := make([]byte, 64<<10)
	for {
		byteCount, err := client.Read(buffer)
		sentBytes := link.sentBytes.Add(int64(byteCount))
		if byteCount > 0 {
			link.lastSentAt.Store(new(time.Now()))
		}
		if _, writeErr := node.Write(buffer[:byteCount]); err != nil || writeErr != nil {
			return false
		}
		if sentBytes/link.dropBytes > (sentBytes-int64(byteCount))/link.dropBytes {
			return true
		}
	}
}
