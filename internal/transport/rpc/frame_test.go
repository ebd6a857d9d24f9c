package rpc

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// decodeStream feeds stream to input in reads of at most readBytes.
func decodeStream(input *decoder, stream []byte, readBytes int) (messages []message, err error) {
	input.bodies = new(buffer.Pool)
	for len(stream) > 0 {
		byteCount := copy(input.getBuffer(), stream[:min(readBytes, len(stream))])
		if byteCount == 0 {
			panic("getBuffer returned an empty buffer")
		}
		stream = stream[byteCount:]
		completed, isComplete, err := input.advance(byteCount)
		if err != nil {
			return messages, err
		}
		if isComplete {
			messages = append(messages, completed)
		}
	}
	return messages, nil
}

// splitBody returns body in parts of partBytes, each of which is a field of one byte and a payload.
func splitBody(body []byte, partBytes int) *buffer.Vector {
	vector := new(buffer.Vector)
	for part := range slices.Chunk(body, partBytes) {
		vector.Fields = append(vector.Fields, part[0])
		vector.AppendPayload(part[1:], nil)
	}
	return vector
}

func encodeFrames(headers ...header) (stream []byte) {
	for _, frameHeader := range headers {
		stream = append(frameHeader.appendTo(stream), make([]byte, frameHeader.payloadBytes)...)
	}
	return stream
}

func TestGoldenHeader(t *testing.T) {
	expected := header{frameRequest, 0xab, ClassBulk, 3, 4, 6, 7}
	encoded := expected.appendTo(nil)
	if text := hex.EncodeToString(encoded); text != "01ab0100"+"00000003"+"00000004"+"0000000000000006"+"0000000000000007" {
		t.Errorf("encoded=%s", text)
	}
	if actual, err := parseHeader((*[headerBytes]byte)(encoded)); err != nil || actual != expected {
		t.Errorf("actual=%+v expected=%+v err=%v", actual, expected, err)
	}
}

func TestDecoderRejectsProtocolViolations(t *testing.T) {
	start := header{frameType: frameRequest, payloadBytes: maxPayloadBytes, messageBytes: maxPayloadBytes + 1}
	for name, headers := range map[string][]header{
		"zero type":            {{}},
		"unknown type":         {{frameType: frameExpire + 1}},
		"unknown class":        {{frameType: frameRequest, class: classCount}},
		"oversized message":    {{frameType: frameRequest, payloadBytes: maxPayloadBytes, messageBytes: MaxMessageBytes + 1}},
		"short first payload":  {{frameType: frameRequest, payloadBytes: 1, messageBytes: 2}},
		"ping with payload":    {{frameType: framePing, payloadBytes: 1, messageBytes: 1}},
		"orphan continuation":  {{frameType: frameContinuation}},
		"orphan abort":         {{frameType: frameAbort}},
		"duplicate call ID":    {start, start},
		"payload past the end": {start, {frameType: frameContinuation, payloadBytes: 2}},
	} {
		if _, err := decodeStream(new(decoder), encodeFrames(headers...), maxPayloadBytes); !errors.Is(err, errProtocol) {
			t.Errorf("%s: err=%v, expected errProtocol", name, err)
		}
	}
	if _, err := decodeStream(&decoder{partialBytes: maxPartialBytes}, encodeFrames(start), headerBytes); !errors.Is(err, errProtocol) {
		t.Errorf("too many partial bytes: err=%v, expected errProtocol", err)
	}
}

func TestQueuedMessagesArriveIntactUnlessCanceled(t *testing.T) {
	content := generateBytes(1, 1<<20)
	sizes := []int{0, 1, 2000, maxSmallBytes, maxSmallBytes + 1, maxPayloadBytes, maxPayloadBytes + 1, 700_000}
	rapid.Check(t, func(t *rapid.T) {
		queue, stream := sendQueue{buffers: new(bufferPool)}, new(bytes.Buffer)
		expectedBodies := map[uint64][]byte{}
		for callID := range rapid.Uint64Range(1, 20).Draw(t, "messageCount") {
			expectedBodies[callID] = content[callID:][:rapid.SampledFrom(sizes).Draw(t, "bodyBytes")]
			partBytes := rapid.SampledFrom([]int{550, minDirectBytes, 17_000, 1 << 20}).Draw(t, "partBytes")
			err := queue.push(header{frameType: frameRequest, callID: callID}, splitBody(expectedBodies[callID], partBytes))
			if rapid.Bool().Draw(t, "shouldWrite") {
				err = errors.Join(err, queue.writeBatch(stream))
			}
			if err != nil {
				t.Fatal(err)
			}
			if index := rapid.IntRange(0, 3).Draw(t, "canceledIndex"); index < len(queue.large) {
				delete(expectedBodies, queue.large[index].callID)
				queue.cancel(queue.large[index].callID)
			}
		}
		for !queue.isEmpty() {
			_ = queue.writeBatch(stream) // bytes.Buffer never fails
		}
		var input decoder
		messages, err := decodeStream(&input, stream.Bytes(), rapid.SampledFrom([]int{31, 1000, 1 << 20}).Draw(t, "readBytes"))
		if err != nil || len(messages) != len(expectedBodies) || input.partialBytes != 0 || queue.largeBytes != 0 {
			t.Fatalf("err=%v messageCount=%d expectedCount=%d partialBytes=%d", err, len(messages), len(expectedBodies), input.partialBytes)
		}
		for _, actual := range messages {
			if expected, ok := expectedBodies[actual.callID]; !ok || !bytes.Equal(actual.body, expected) {
				t.Fatalf("callID=%d bodyBytes=%d expectedBytes=%d", actual.callID, len(actual.body), len(expected))
			}
		}
	})
}

func TestShorterMessagesOvertakeLongerOnes(t *testing.T) {
	queue, stream := sendQueue{buffers: new(bufferPool)}, new(bytes.Buffer)
	for _, bodyBytes := range []int{4 << 20, 100_000, 100} {
		body := splitBody(make([]byte, bodyBytes), bodyBytes)
		testsupport.RequireSuccess(t, queue.push(header{frameType: frameRequest, callID: uint64(bodyBytes)}, body))
	}
	testsupport.RequireSuccess(t, queue.writeBatch(stream))
	messages, err := decodeStream(new(decoder), stream.Bytes(), maxPayloadBytes)
	testsupport.RequireSuccess(t, err)
	if len(messages) != 2 || messages[0].callID != 100 || queue.large[0].offset == 0 {
		t.Errorf("messageCount=%d in the first batch, expected the two short ones and part of the long one", len(messages))
	}
}

// expandPayloads gives each header of input a zero payload, so that the fuzzer reaches messages of
// several frames with short inputs. It keeps messages under 256 KiB.
func expandPayloads(input []byte) (stream []byte) {
	for encoded := range slices.Chunk(input[:min(len(input)/headerBytes, 16)*headerBytes], headerBytes) {
		encoded = bytes.Clone(encoded)
		encoded[8], encoded[9] = 0, encoded[9]&3
		stream = append(append(stream, encoded...), make([]byte, min(binary.BigEndian.Uint32(encoded[4:]), maxPayloadBytes))...)
	}
	return stream
}

// FuzzDecoder checks that the decoder's results do not depend on how the stream is split into reads.
func FuzzDecoder(f *testing.F) {
	start := header{frameType: frameRequest, payloadBytes: maxPayloadBytes, messageBytes: maxPayloadBytes + 1}
	for _, next := range []header{{frameType: framePing}, {frameType: frameAbort}, {frameType: frameContinuation, payloadBytes: 1}} {
		f.Add(next.appendTo(start.appendTo(nil)), uint16(30))
	}
	f.Fuzz(func(t *testing.T, input []byte, readBytes uint16) {
		stream := expandPayloads(input)
		expected, expectedErr := decodeStream(new(decoder), stream, len(stream))
		actual, actualErr := decodeStream(new(decoder), stream, int(readBytes)+1)
		isEqual := slices.EqualFunc(actual, expected, func(left, right message) bool {
			return left.header == right.header && bytes.Equal(left.body, right.body)
		})
		if !isEqual || (actualErr == nil) != (expectedErr == nil) || (actualErr != nil && !errors.Is(actualErr, errProtocol)) {
			t.Fatalf("actualCount=%d expectedCount=%d actualErr=%v expectedErr=%v", len(actual), len(expected), actualErr, expectedErr)
		}
	})
}
