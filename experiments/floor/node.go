//go:build linux

package main

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"hash"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/platform/secrets"
)

var peersFlushedAt time.Time

const receiveBufferBytes = 256 << 10

// node is one process's event loop. protocol.go has its handlers.
type node struct {
	options
	index       int
	library     *library
	poller      *poller
	connections []*connection          // By the token of their events.
	peers       [nodeCount]*connection // nil for this node.
	dirty       []*connection          // They have output to send.

	now, batchSentAt time.Time
	operations       []*operation
	freeOperations   []*operation
	delayedRebuilds  []*operation // In order of dueAt.
	mac              hash.Hash
	cacheOffset      int

	id, macSum      [idBytes]byte
	receiveBuffer   [receiveBufferBytes]byte
	plaintextBuffer [2 * receiveBufferBytes]byte
	recordBuffer    [maxVideoBytes]byte
	cacheBuffer     [16 << 20]byte
}

// runNode serves until the process is killed.
func runNode(parsed options, encodedIdentity string) (err error) {
	var self identity
	if err := json.Unmarshal([]byte(encodedIdentity), &self); err != nil {
		return err
	}
	node := &node{options: parsed, index: self.Index, mac: newMAC()}
	clear(node.cacheBuffer[:]) // Its page faults precede the measurement.
	node.library, err = newLibrary(parsed.contentCount)
	if err != nil {
		return err
	}
	node.poller, err = newPoller()
	if err != nil {
		return err
	}
	runtime.GC()
	runtime.GOMAXPROCS(processorCount)
	if libraryName != "" {
		return node.serveWithLibrary()
	}
	node.startDiskWorkers()
	if err := node.openConnections(self); err != nil {
		return err
	}
	for {
		if err := node.runTurn(); err != nil {
			return err
		}
	}
}

// openConnections dials the earlier nodes, and accepts the later ones and the viewers. It then tells each viewer
// that the node is ready.
func (node *node) openConnections(self identity) error {
	credentials, err := secrets.LoadCredentials(self.CredentialsDirectory)
	if err != nil {
		return err
	}
	listener, err := net.FileListener(os.NewFile(listenerDescriptor, "listener"))
	if err != nil {
		return err
	}
	defer listener.Close()
	pairCount := 1
	if isSplit {
		pairCount = 2
	}
	for index := range pairCount * len(self.Addresses) {
		peerIndex, address, greeting := index/pairCount, self.Addresses[index/pairCount], self.Index
		if isSplit && index%2 == 0 {
			greeting = 100
		} else if isSplit {
			peerIndex = 100
		}
		stream, err := dialNode(address, byte(greeting))
		if err != nil {
			return err
		}
		dialed := &connection{socket: socket{Conn: stream}, isPeer: true}
		dialed.session = tls.Client(&dialed.socket, credentials.NewClientTLSConfig(certificateName))
		if err := node.addConnection(dialed, peerIndex); err != nil {
			return err
		}
	}
	for len(node.connections) < pairCount*(nodeCount-1)+node.viewerCount {
		stream, err := listener.Accept()
		if err != nil {
			return err
		}
		var greeting [1]byte
		if _, err := io.ReadFull(stream, greeting[:]); err != nil {
			return err
		}
		accepted := &connection{socket: socket{Conn: stream}, isPeer: greeting[0] <= 100}
		if accepted.isPeer || node.hasViewerTLS {
			accepted.session = tls.Server(&accepted.socket, credentials.NewServerTLSConfig())
		}
		if err := node.addConnection(accepted, int(greeting[0])); err != nil {
			return err
		}
		if !accepted.isPeer {
			accepted.output = append(accepted.output, viewerGreeting)
			node.markDirty(accepted)
		}
	}
	return node.flushConnections()
}

func (node *node) addConnection(added *connection, peerIndex int) error {
	if added.session != nil {
		if err := added.session.Handshake(); err != nil {
			return err
		}
	}
	if err := added.detachFromRuntime(); err != nil {
		return err
	}
	if peerIndex < nodeCount {
		node.peers[peerIndex] = added
	}
	node.connections = append(node.connections, added)
	return node.poller.watchDescriptor(added.descriptor, len(node.connections)-1)
}

// runTurn polls once, handles all input, and then writes once to each peer.
func (node *node) runTurn() error {
	events := node.poller.waitVariant(node.pollInterval-time.Since(node.now), node.coldShare == 0 && peerInterval == 0)
	node.now = time.Now()
	for _, event := range events {
		// Connections close only at the end of a run.
		if err := node.readConnection(node.connections[event.Fd]); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
	}
	if err := node.finishDueRebuilds(); err != nil {
		return err
	}
	node.releaseBatches()
	node.finishJobs()
	if node.now.Sub(peersFlushedAt) < peerInterval {
		return nil
	}
	peersFlushedAt = node.now
	return node.flushConnections()
}

func (node *node) readConnection(source *connection) error {
	for isDrained := false; !isDrained; {
		if err := source.receiveBytes(node.receiveBuffer[:]); err != nil {
			return err
		}
		isDrained = len(source.unread) < receiveBufferBytes
		plaintext, err := source.appendPlaintext(append(node.plaintextBuffer[:0], source.input...))
		if err != nil {
			return err
		}
		if source.isPeer {
			plaintext, err = node.handleMessages(source, plaintext)
		} else {
			plaintext, err = node.handleRequest(source, plaintext)
		}
		if err != nil {
			return err
		}
		source.input = append(source.input[:0], plaintext...)
	}
	return nil
}

func (node *node) markDirty(target *connection) {
	if !target.isDirty {
		target.isDirty = true
		node.dirty = append(node.dirty, target)
	}
}

func (node *node) releaseBatches() {
	if node.now.Sub(node.batchSentAt) < node.batchInterval {
		return
	}
	node.batchSentAt = node.now
	for _, peer := range node.peers {
		if peer != nil && len(peer.batch) > 0 {
			peer.output = append(peer.output, peer.batch...)
			peer.batch = peer.batch[:0]
			node.markDirty(peer)
		}
	}
}

// flushConnections leaves a connection dirty while its socket is full.
func (node *node) flushConnections() error {
	for _, target := range node.dirty {
		if err := target.flushOutput(nil); err != nil {
			return err
		}
		target.isDirty = len(target.unsent) > 0
	}
	node.dirty = slices.DeleteFunc(node.dirty, func(target *connection) bool { return !target.isDirty })
	return nil
}
