//go:build linux

package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

// The values of options.coldPath.
const (
	// pathOwner sends a cold read to the video's first candidate, which rebuilds it.
	pathOwner = "owner"
	// pathCandidate asks that candidate, and then the node that resolves all videos in the current rotationPeriod.
	pathCandidate = "candidate"
	// pathRotation omits the candidate, as if each gateway knew which videos are cold.
	pathRotation = "rotation"
)

const (
	rotationPeriod       = 64 * time.Millisecond
	crossRegionRoundTrip = 80 * time.Millisecond
	// messageHeaderBytes has room for an ID, like the product's messages.
	messageHeaderBytes = 96
)

type messageKind uint8

const (
	kindReadReplica messageKind = iota
	kindAskCandidate
	kindResolve
	kindReadShard
	kindVideoReply
	kindCandidateReply
	kindShardReply
)

type message struct {
	kind           messageKind
	slot           uint8
	operationIndex int // In the caller's node.operations.
	videoIndex     int
	payload        []byte
}

// operation is a viewer's read at its gateway, or a rebuild at its resolver.
type operation struct {
	request
	index       int
	caller      *connection // nil if this node is a rebuild's gateway too.
	callerIndex int         // The index of the gateway's operation.
	shardCount  int
	stripe      []byte
	dueAt       time.Time
}

func (node *node) startOperation(caller *connection, read request) *operation {
	if len(node.freeOperations) == 0 {
		created := &operation{index: len(node.operations)}
		node.operations = append(node.operations, created)
		node.freeOperations = append(node.freeOperations, created)
	}
	lastIndex := len(node.freeOperations) - 1
	started := node.freeOperations[lastIndex]
	node.freeOperations = node.freeOperations[:lastIndex]
	*started = operation{request: read, index: started.index, caller: caller, stripe: started.stripe[:0]}
	return started
}

// getHolder returns the holder of a slot. Those from localShardCount on are in the next region.
func (node *node) getHolder(videoIndex, slot int) *connection {
	region := (node.index/regionNodeCount + slot/localShardCount) % regionCount
	return node.peers[region*regionNodeCount+(videoIndex+slot%localShardCount)%regionNodeCount]
}

func (node *node) getRotationResolver() *connection {
	return node.getHolder(int(node.now.UnixNano()/int64(rotationPeriod)%regionNodeCount), 0)
}

// handleRequest returns text if that is an incomplete request. A viewer has one request outstanding.
func (node *node) handleRequest(viewer *connection, text []byte) (remainder []byte, err error) {
	if !bytes.HasSuffix(text, []byte(headerEnd)) {
		return text, nil
	}
	read, err := node.parseRequest(text)
	if err != nil {
		return nil, err
	}
	if read.class == classHit {
		return nil, node.sendResponse(viewer, read.selectBody(node.library.videos[read.videoIndex].content))
	}
	call := message{kind: kindResolve, operationIndex: node.startOperation(viewer, read).index, videoIndex: read.videoIndex}
	target := node.getHolder(read.videoIndex, 0)
	switch {
	case read.class == classMiss:
		call.kind = kindReadReplica
		if node.getHolder(read.videoIndex, 1) == nil { // This node is the second primary.
			target = nil
		} else if second := node.getHolder(read.videoIndex, 1); hasAffinity && target != nil && !target.isDirty && second.isDirty {
			target = second
		}
	case node.coldPath == pathCandidate:
		call.kind = kindAskCandidate
	case node.coldPath == pathRotation:
		target = node.getRotationResolver()
	}
	return nil, node.sendMessage(target, call)
}

func (node *node) sendResponse(viewer *connection, body []byte) error {
	viewer.output = appendResponseHeader(viewer.output, len(body))
	err := viewer.flushOutput(body)
	if len(viewer.unsent) > 0 {
		node.markDirty(viewer)
	}
	return err
}

// sendMessage handles sent at once if target is nil, which stands for this node.
func (node *node) sendMessage(target *connection, sent message) error {
	if target == nil {
		return node.handleMessage(nil, sent)
	}
	header := [messageHeaderBytes]byte{byte(sent.kind), sent.slot}
	binary.LittleEndian.PutUint32(header[4:], uint32(sent.operationIndex))
	binary.LittleEndian.PutUint32(header[8:], uint32(sent.videoIndex))
	binary.LittleEndian.PutUint32(header[12:], uint32(len(sent.payload)))
	if sent.kind == kindReadShard {
		target.batch = append(target.batch, header[:]...)
		return nil
	}
	target.output = append(append(target.output, header[:]...), sent.payload...)
	node.markDirty(target)
	return nil
}

// handleMessages returns the incomplete message at the end of data.
func (node *node) handleMessages(source *connection, data []byte) (remainder []byte, err error) {
	for len(data) >= messageHeaderBytes && err == nil {
		endOffset := messageHeaderBytes + int(binary.LittleEndian.Uint32(data[12:]))
		if endOffset > len(data) {
			break
		}
		err = node.handleMessage(source, message{
			kind:           messageKind(data[0]),
			slot:           data[1],
			operationIndex: int(binary.LittleEndian.Uint32(data[4:])),
			videoIndex:     int(binary.LittleEndian.Uint32(data[8:])),
			payload:        data[messageHeaderBytes:endOffset],
		})
		data = data[endOffset:]
	}
	return data, err
}

func (node *node) handleMessage(source *connection, received message) error {
	stored := &node.library.videos[received.videoIndex]
	switch received.kind {
	case kindReadReplica:
		received.kind = kindVideoReply
		return node.sendRecord(source, received, stored.replica)
	case kindReadShard:
		received.kind = kindShardReply
		return node.sendRecord(source, received, stored.shards[received.slot])
	case kindAskCandidate:
		received.kind = kindCandidateReply
		return node.sendMessage(source, received)
	case kindCandidateReply:
		received.kind = kindResolve
		return node.sendMessage(node.getRotationResolver(), received)
	case kindResolve:
		return node.startRebuild(source, received)
	case kindShardReply:
		node.addShard(received)
		return nil
	case kindVideoReply:
		return node.finishRead(received)
	}
	return fmt.Errorf("unknown message kind=%d", received.kind)
}

func (node *node) sendRecord(target *connection, reply message, location record) (err error) {
	if diskMode == "each" || diskMode == "batch" {
		node.submitJob(target, reply, location)
		return nil
	}
	reply.payload = node.readWithSyscall(location, node.recordBuffer[:])
	if err != nil {
		return err
	}
	return node.sendMessage(target, reply)
}

func (node *node) startRebuild(gateway *connection, call message) error {
	rebuild := node.startOperation(gateway, request{videoIndex: call.videoIndex})
	rebuild.callerIndex = call.operationIndex
	stripeBytes := (dataShardCount + remoteShardCount) * node.library.videos[call.videoIndex].shards[0].sizeBytes
	rebuild.stripe = slices.Grow(rebuild.stripe, stripeBytes)[:stripeBytes]
	for slot := range dataShardCount {
		read := message{kind: kindReadShard, slot: uint8(slot), operationIndex: rebuild.index, videoIndex: call.videoIndex}
		if err := node.sendMessage(node.getHolder(call.videoIndex, slot), read); err != nil {
			return err
		}
	}
	return nil
}

// addShard delays a complete rebuild by crossRegionRoundTrip, which loopback lacks.
func (node *node) addShard(reply message) {
	rebuild := node.operations[reply.operationIndex]
	copy(rebuild.stripe[getShardIndex(int(reply.slot))*len(reply.payload):], reply.payload)
	rebuild.shardCount++
	if rebuild.shardCount == dataShardCount {
		rebuild.dueAt = node.now.Add(crossRegionRoundTrip)
		node.delayedRebuilds = append(node.delayedRebuilds, rebuild)
	}
}

func (node *node) finishDueRebuilds() error {
	dueCount := 0
	for _, rebuild := range node.delayedRebuilds {
		if rebuild.dueAt.After(node.now) {
			break
		}
		if err := node.finishRebuild(rebuild); err != nil {
			return err
		}
		dueCount++
	}
	node.freeOperations = append(node.freeOperations, node.delayedRebuilds[:dueCount]...)
	node.delayedRebuilds = slices.Delete(node.delayedRebuilds, 0, dueCount)
	return nil
}

func (node *node) finishRebuild(rebuild *operation) error {
	stored := &node.library.videos[rebuild.videoIndex]
	if err := node.library.decodeStripe(rebuild.stripe, stored.shards[0].sizeBytes); err != nil {
		return err
	}
	reply := message{kind: kindVideoReply, operationIndex: rebuild.callerIndex, videoIndex: rebuild.videoIndex}
	reply.payload = rebuild.stripe[:len(stored.content)]
	if err := node.library.verifyContent(reply.videoIndex, reply.payload); err != nil {
		return err
	}
	return node.sendMessage(rebuild.caller, reply)
}

// finishRead copies a replica's bytes once, which stands for their insertion into the cache.
func (node *node) finishRead(reply message) error {
	read := node.operations[reply.operationIndex]
	if err := node.library.verifyContent(read.videoIndex, reply.payload); err != nil {
		return err
	}
	if read.class == classMiss {
		node.cacheOffset += copy(node.cacheBuffer[node.cacheOffset:], reply.payload)
		node.cacheOffset %= len(node.cacheBuffer) - maxVideoBytes
	}
	node.freeOperations = append(node.freeOperations, read)
	return node.sendResponse(read.caller, read.selectBody(reply.payload))
}
