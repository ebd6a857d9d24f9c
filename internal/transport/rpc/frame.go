package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/platform/buffer"
)

// Wire format. TLS negotiates the version and protects every byte. Inside
// TLS, each direction is a sequence of frames: a header, integers big-endian, then the payload.
//
//	offset size
//	     0    1  frame type
//	     1    1  method (request)
//	     2    1  class (request)
//	     3    1  zero
//	     4    4  payload bytes, at most maxPayloadBytes
//	     8    4  message bytes, at most MaxMessageBytes
//	    12    8  call ID, unique on the connection; in a ping and its pong, the sender's timestamp
//	    20    8  the sender's map epoch; in a pong and in a connection's first ping, its incarnation;
//	             in a frameExpire, the call's timeout in nanoseconds
//
// A message with more bytes than its first payload continues in frameContinuation frames of the
// same call ID, between which frames of other messages may appear.
const (
	headerBytes     = 28
	maxPayloadBytes = 64 << 10
	// maxPartialBytes bounds the incomplete messages of a connection. A sendQueue stays within it.
	maxPartialBytes = maxQueuedLargeBytes + MaxMessageBytes
)

type frameType uint8

const (
	frameRequest      frameType = iota + 1
	frameResponse               // the message is the body
	frameError                  // the message is the text of the error
	framePing                   // asks for a framePong
	framePong                   // with a timestamp of -T, it is unsolicited: large requests have been arriving for T more
	frameContinuation           // the next payload of an incomplete message
	frameAbort                  // discards an incomplete message
	frameExpire                 // cancels a call if its handler has run for the timeout, which the server confirms with the same frame
)

var errProtocol = errors.New("protocol violation")

type header struct {
	frameType    frameType
	method       uint8
	class        Class
	payloadBytes int
	messageBytes int
	callID       uint64
	epoch        uint64
}

// message is a received header and the whole body.
type message struct {
	header
	body   []byte
	owner  *buffer.Buffer
	budget *semaphore.Weighted // in which messageBytes are reserved, or nil
}

func (header *header) appendTo(buffer []byte) []byte {
	buffer = append(buffer, byte(header.frameType), header.method, byte(header.class), 0)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(header.payloadBytes))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(header.messageBytes))
	buffer = binary.BigEndian.AppendUint64(buffer, header.callID)
	return binary.BigEndian.AppendUint64(buffer, header.epoch)
}

func parseHeader(encoded *[headerBytes]byte) (header, error) {
	parsed := header{
		frameType:    frameType(encoded[0]),
		method:       encoded[1],
		class:        Class(encoded[2]),
		payloadBytes: int(binary.BigEndian.Uint32(encoded[4:])),
		messageBytes: int(binary.BigEndian.Uint32(encoded[8:])),
		callID:       binary.BigEndian.Uint64(encoded[12:]),
		epoch:        binary.BigEndian.Uint64(encoded[20:]),
	}
	if parsed.frameType < frameRequest || parsed.frameType > frameExpire || parsed.class >= classCount || encoded[3] != 0 ||
		uint(parsed.payloadBytes) > maxPayloadBytes || uint(parsed.messageBytes) > MaxMessageBytes {
		return header{}, fmt.Errorf("%w: header=%x", errProtocol, encoded[:])
	}
	return parsed, nil
}

// partialMessage is a message whose first offset bytes have been received.
type partialMessage struct {
	message
	offset int
	// discardedBytes is the length of a refused message beyond body, which each of its payloads overwrites.
	discardedBytes int
}

func (partial *partialMessage) getRemainingBytes() int {
	return len(partial.body) + partial.discardedBytes - partial.offset
}

// decoder reassembles messages from a byte stream. The reader fills getBuffer and calls advance,
// so a payload is copied once, straight into the body that the receiver will own.
type decoder struct {
	bodies        *buffer.Pool
	admitRequest  func(*message) bool // nil admits every request
	encodedHeader [headerBytes]byte
	headerOffset  int // headerBytes while a payload is being read
	current       partialMessage
	payloadEnd    int // offset in current.body at which the current frame ends

	partials     map[uint64]partialMessage // by call ID; excludes current
	partialBytes int                       // sum of the body lengths in partials
}

// getBuffer returns the non-empty destination of the next bytes of the stream.
func (decoder *decoder) getBuffer() []byte {
	if decoder.headerOffset < headerBytes {
		return decoder.encodedHeader[decoder.headerOffset:]
	}
	if decoder.current.discardedBytes > 0 {
		return decoder.current.body[:decoder.payloadEnd-decoder.current.offset]
	}
	return decoder.current.body[decoder.current.offset:decoder.payloadEnd]
}

// advance consumes byteCount bytes of getBuffer, and returns the message that they complete, if any.
func (decoder *decoder) advance(byteCount int) (completed message, isComplete bool, err error) {
	if decoder.headerOffset == headerBytes {
		decoder.current.offset += byteCount
	} else if decoder.headerOffset += byteCount; decoder.headerOffset < headerBytes {
		return message{}, false, nil
	} else if err := decoder.startFrame(); err != nil {
		return message{}, false, err
	}
	if decoder.current.offset < decoder.payloadEnd {
		return message{}, false, nil
	}
	ended := decoder.current
	decoder.current, decoder.headerOffset = partialMessage{}, 0
	if ended.getRemainingBytes() == 0 {
		return ended.message, ended.frameType != frameAbort && ended.discardedBytes == 0, nil
	}
	if decoder.partials == nil {
		decoder.partials = make(map[uint64]partialMessage)
	}
	decoder.partials[ended.callID] = ended
	decoder.partialBytes += len(ended.body)
	return message{}, false, nil
}

func (decoder *decoder) startFrame() error {
	parsed, err := parseHeader(&decoder.encodedHeader)
	if err != nil {
		return err
	}
	switch parsed.frameType {
	case framePing, framePong, frameExpire:
		decoder.current = partialMessage{message: message{header: parsed}}
	case frameContinuation, frameAbort:
		err = decoder.resumeMessage(parsed)
	default:
		err = decoder.startMessage(parsed)
	}
	if err == nil && parsed.payloadBytes > decoder.current.getRemainingBytes() {
		err = fmt.Errorf("%w: callID=%d payloadBytes=%d remainingBytes=%d",
			errProtocol, parsed.callID, parsed.payloadBytes, decoder.current.getRemainingBytes())
	}
	decoder.payloadEnd = decoder.current.offset + parsed.payloadBytes
	return err
}

func (decoder *decoder) startMessage(parsed header) error {
	if _, isDuplicate := decoder.partials[parsed.callID]; isDuplicate {
		return fmt.Errorf("%w: callID=%d already has an incomplete message", errProtocol, parsed.callID)
	}
	if parsed.payloadBytes != min(parsed.messageBytes, maxPayloadBytes) {
		return fmt.Errorf("%w: first payloadBytes=%d messageBytes=%d", errProtocol, parsed.payloadBytes, parsed.messageBytes)
	}
	if parsed.messageBytes > maxPayloadBytes && decoder.partialBytes+parsed.messageBytes > maxPartialBytes {
		return fmt.Errorf("%w: partialBytes=%d messageBytes=%d", errProtocol, decoder.partialBytes, parsed.messageBytes)
	}
	decoder.current = partialMessage{message: message{header: parsed}}
	hasHandler := parsed.frameType == frameRequest && parsed.method != methodCancel
	if hasHandler && decoder.admitRequest != nil && !decoder.admitRequest(&decoder.current.message) {
		decoder.current.discardedBytes = parsed.messageBytes - maxPayloadBytes
	}
	if parsed.messageBytes > 0 {
		decoder.current.owner = decoder.bodies.Get(parsed.messageBytes - decoder.current.discardedBytes)
		decoder.current.body = decoder.current.owner.Bytes()
	}
	return nil
}

func (decoder *decoder) resumeMessage(parsed header) error {
	partial, ok := decoder.partials[parsed.callID]
	if !ok {
		return fmt.Errorf("%w: callID=%d has no incomplete message", errProtocol, parsed.callID)
	}
	delete(decoder.partials, parsed.callID)
	decoder.partialBytes -= len(partial.body)
	if parsed.frameType == frameAbort {
		partial.owner.Release()
		partial.releaseBudget()
		partial = partialMessage{message: message{header: parsed}}
	}
	decoder.current = partial
	return nil
}

// releaseBudgets ends the reservations of the incomplete messages at the end of the stream.
func (decoder *decoder) releaseBudgets() {
	decoder.current.releaseBudget()
	for _, partial := range decoder.partials {
		partial.releaseBudget()
	}
}

// isReadingLargeMessage reports whether a message that spans TLS records has arrived in part.
func (decoder *decoder) isReadingLargeMessage() bool {
	return len(decoder.partials) > 0 || len(decoder.current.body) > maxSmallBytes
}

// isReadingMultipleFrames reports whether a message that spans frames has arrived in part.
func (decoder *decoder) isReadingMultipleFrames() bool {
	return len(decoder.partials) > 0 || decoder.current.messageBytes > maxPayloadBytes
}
