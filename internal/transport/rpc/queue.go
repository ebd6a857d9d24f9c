package rpc

import (
	"fmt"
	"io"
	"slices"

	"github.com/coralreel/coralreel/internal/platform/buffer"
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
	// minDirectBytes is the shortest part of a body that goes to TLS by itself. Copying a shorter one costs less than its own record.
	minDirectBytes = 4 << 10
	// inlineFrameBytes holds two requests for chunks. A pooled buffer would cost each waiting ping 32 KiB.
	inlineFrameBytes = 320
)

// largeMessage is a queued message whose first offset bytes have been sent.
type largeMessage struct {
	header
	body   *buffer.Vector
	offset int
}

func (partial *largeMessage) getRemainingBytes() int { return partial.messageBytes - partial.offset }

// sendQueue orders the frames of one connection: all small messages first, then payloads of large
// ones. It does no I/O of its own and is not safe for concurrent use.
type sendQueue struct {
	buffers     *bufferPool
	smallFrames []byte         // encoded
	large       []largeMessage // oldest first
	largeBytes  int            // sum of the body lengths in large
	// Frames alternate between the oldest message, so that none starves, and the shortest one, so that 64 KiB does
	// not wait for 512 MiB.
	isShortestNext bool
	inlineFrames   [inlineFrameBytes]byte // the first storage of smallFrames
}

func (queue *sendQueue) isEmpty() bool { return len(queue.smallFrames) == 0 && len(queue.large) == 0 }

// push takes over body, also if it fails.
func (queue *sendQueue) push(messageHeader header, body *buffer.Vector) error {
	sizeBytes := body.GetSizeBytes()
	messageHeader.messageBytes = sizeBytes
	if sizeBytes > maxSmallBytes && queue.largeBytes < maxQueuedLargeBytes {
		queue.large = append(queue.large, largeMessage{header: messageHeader, body: body})
		queue.largeBytes += sizeBytes
		return nil
	}
	defer queue.buffers.putVector(body)
	if sizeBytes > maxSmallBytes || len(queue.smallFrames) >= maxQueuedSmallBytes {
		return fmt.Errorf("%w: queuedSmallBytes=%d queuedLargeBytes=%d", ErrQueueFull, len(queue.smallFrames), queue.largeBytes)
	}
	queue.appendHeader(messageHeader, sizeBytes)
	body.ReadFull(queue.extendSmallFrames(sizeBytes))
	return nil
}

func (queue *sendQueue) appendHeader(frameHeader header, payloadBytes int) {
	frameHeader.payloadBytes = payloadBytes
	frameHeader.appendTo(queue.extendSmallFrames(headerBytes)[:0])
}

// extendSmallFrames returns byteCount more bytes of smallFrames, which the caller must overwrite.
func (queue *sendQueue) extendSmallFrames(byteCount int) []byte {
	if queue.smallFrames == nil {
		queue.smallFrames = queue.inlineFrames[:0]
	}
	offset := len(queue.smallFrames)
	queue.smallFrames = queue.buffers.growBuffer(queue.smallFrames, byteCount)[:offset+byteCount]
	return queue.smallFrames[offset:]
}

// cancel drops the unsent part of a large message, after which its body is not read again.
func (queue *sendQueue) cancel(callID uint64) {
	index := slices.IndexFunc(queue.large, func(partial largeMessage) bool { return partial.callID == callID })
	if index < 0 {
		return
	}
	if queue.large[index].offset > 0 {
		queue.appendHeader(header{frameType: frameAbort, callID: callID}, 0)
	}
	queue.removeLarge(index)
}

func (queue *sendQueue) removeLarge(index int) {
	queue.largeBytes -= queue.large[index].messageBytes
	queue.buffers.putVector(queue.large[index].body)
	queue.large = slices.Delete(queue.large, index, index+1)
}

// writeBatch moves every small frame and about batchBytes of large payloads to output.
func (queue *sendQueue) writeBatch(output io.Writer) error {
	// The margin lets a chunk with a short prefix leave in one batch.
	for writtenBytes := 0; writtenBytes <= batchBytes && len(queue.large) > 0; {
		payloadBytes, err := queue.writeLargeFrame(output)
		if err != nil {
			return err
		}
		writtenBytes += payloadBytes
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

// writeLargeFrame writes the next frame of a large message. Its end may remain in smallFrames.
func (queue *sendQueue) writeLargeFrame(output io.Writer) (payloadBytes int, err error) {
	index := queue.selectLarge()
	partial := &queue.large[index]
	frameHeader := partial.header
	if partial.offset > 0 {
		frameHeader = header{frameType: frameContinuation, callID: partial.callID}
	}
	payloadBytes = min(partial.getRemainingBytes(), maxPayloadBytes)
	queue.appendHeader(frameHeader, payloadBytes)
	for end := partial.offset + payloadBytes; partial.offset < end && err == nil; {
		part := partial.body.ReadPart(end - partial.offset)
		partial.offset += len(part)
		err = queue.writePart(output, part)
	}
	if partial.getRemainingBytes() == 0 {
		queue.removeLarge(index)
	}
	return payloadBytes, err
}

func (queue *sendQueue) writePart(output io.Writer, part []byte) (err error) {
	if len(part) >= minDirectBytes || len(queue.smallFrames)+len(part)+headerBytes > smallBufferBytes {
		err = queue.writeSmallFrames(output)
	}
	if len(part) < minDirectBytes {
		copy(queue.extendSmallFrames(len(part)), part)
	} else if err == nil {
		_, err = output.Write(part)
	}
	return err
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
