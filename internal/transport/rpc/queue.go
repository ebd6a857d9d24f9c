package rpc

import (
	"fmt"
	"io"
	"slices"
)

const (
	// maxSmallBytes is the largest body that is copied into the queue. Its frame fits one TLS record.
	maxSmallBytes = 16<<10 - headerBytes
	// batchBytes is the amount of large payloads per system call, and so the most that a small
	// message waits for in this process.
	batchBytes = 256 << 10
	// A message is admitted while the queue holds less than the limit for its kind.
	maxQueuedSmallBytes = 16 << 20
	maxQueuedLargeBytes = 256 << 20
	// maxScanCount bounds the search for the shortest large message.
	maxScanCount = 256
	// maxRetainedBytes is the largest buffer that an empty queue keeps for itself.
	maxRetainedBytes = 1 << 10
)

// sendQueue orders the frames of one connection: all small messages first, then payloads of large
// ones. It does no I/O of its own and is not safe for concurrent use.
type sendQueue struct {
	buffers     *bufferPool
	smallFrames []byte           // encoded
	large       []partialMessage // oldest first; the bodies still belong to the senders
	largeBytes  int              // sum of the body lengths in large
	// Frames alternate between the oldest message, so that none starves, and the shortest one, so that 64 KiB does
	// not wait for 512 MiB.
	isShortestNext bool
}

func (queue *sendQueue) isEmpty() bool { return len(queue.smallFrames) == 0 && len(queue.large) == 0 }

func (queue *sendQueue) push(outgoing *message) error {
	outgoing.messageBytes = len(outgoing.body)
	if len(outgoing.body) > maxSmallBytes {
		if queue.largeBytes >= maxQueuedLargeBytes {
			return fmt.Errorf("%w: queuedLargeBytes=%d", ErrQueueFull, queue.largeBytes)
		}
		queue.large = append(queue.large, partialMessage{message: *outgoing})
		queue.largeBytes += len(outgoing.body)
		return nil
	}
	if len(queue.smallFrames) >= maxQueuedSmallBytes {
		return fmt.Errorf("%w: queuedSmallBytes=%d", ErrQueueFull, len(queue.smallFrames))
	}
	outgoing.payloadBytes = len(outgoing.body)
	queue.appendFrame(&outgoing.header, outgoing.body)
	return nil
}

func (queue *sendQueue) appendFrame(frameHeader *header, payload []byte) {
	// A pooled buffer is large, so a few short frames stay in the queue's own.
	requiredBytes := len(queue.smallFrames) + headerBytes + len(payload)
	if requiredBytes > maxRetainedBytes && cap(queue.smallFrames) < smallBufferBytes {
		queue.smallFrames = append(queue.buffers.getSmall(), queue.smallFrames...)
	}
	queue.smallFrames = append(frameHeader.appendTo(queue.smallFrames), payload...)
}

// cancel drops the unsent part of a large message, after which its body is not read again.
func (queue *sendQueue) cancel(callID uint64) {
	index := slices.IndexFunc(queue.large, func(partial partialMessage) bool { return partial.callID == callID })
	if index < 0 {
		return
	}
	if queue.large[index].offset > 0 {
		queue.appendFrame(&header{frameType: frameAbort, callID: callID}, nil)
	}
	queue.removeLarge(index)
}

func (queue *sendQueue) removeLarge(index int) {
	queue.largeBytes -= len(queue.large[index].body)
	queue.large = slices.Delete(queue.large, index, index+1)
}

// writeBatch moves every small frame and about batchBytes of large payloads to output.
func (queue *sendQueue) writeBatch(output io.Writer) error {
	// The margin lets a chunk with a short prefix leave in one batch.
	for writtenBytes := 0; writtenBytes <= batchBytes && len(queue.large) > 0; {
		payload := queue.startLargeFrame()
		if err := queue.writeSmallFrames(output); err != nil {
			return err
		}
		if _, err := output.Write(payload); err != nil {
			return err
		}
		writtenBytes += len(payload)
	}
	err := queue.writeSmallFrames(output)
	if cap(queue.smallFrames) >= smallBufferBytes {
		queue.buffers.put(queue.smallFrames)
		queue.smallFrames = nil
	}
	return err
}

func (queue *sendQueue) writeSmallFrames(output io.Writer) error {
	if len(queue.smallFrames) == 0 {
		return nil
	}
	_, err := output.Write(queue.smallFrames)
	queue.smallFrames = queue.smallFrames[:0]
	return err
}

// startLargeFrame appends the header of the next large frame to smallFrames and returns its payload.
func (queue *sendQueue) startLargeFrame() []byte {
	index := queue.selectLarge()
	partial := &queue.large[index]
	frameHeader := partial.header
	if partial.offset > 0 {
		frameHeader = header{frameType: frameContinuation, callID: partial.callID}
	}
	frameHeader.payloadBytes = min(partial.getRemainingBytes(), maxPayloadBytes)
	queue.appendFrame(&frameHeader, nil)
	payload := partial.body[partial.offset:][:frameHeader.payloadBytes]
	if partial.offset += len(payload); partial.getRemainingBytes() == 0 {
		queue.removeLarge(index)
	}
	return payload
}

func (queue *sendQueue) selectLarge() int {
	queue.isShortestNext = !queue.isShortestNext
	selected := 0
	for index := 1; queue.isShortestNext && index < min(len(queue.large), maxScanCount); index++ {
		if queue.large[index].getRemainingBytes() < queue.large[selected].getRemainingBytes() {
			selected = index
		}
	}
	return selected
}
