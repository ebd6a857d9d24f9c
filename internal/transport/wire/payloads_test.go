package wire

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"github.com/coralreel/coralreel/internal/platform/buffer"
)

// fillRandomly sets every transmitted field, so that one which AppendTo lacks changes the encoding.
func fillRandomly(value reflect.Value, random *rand.Rand) {
	switch {
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() {
			if field := value.Type().Field(index); field.IsExported() && field.Tag.Get("msg") != "-" {
				fillRandomly(value.Field(index), random)
			}
		}
	case value.Kind() == reflect.Pointer:
		if random.IntN(2) == 0 {
			value.Set(reflect.New(value.Type().Elem()))
			fillRandomly(value.Elem(), random)
		}
	case value.Kind() == reflect.Slice:
		length := random.IntN(4)
		if value.Type().Elem().Kind() == reflect.Uint8 {
			length *= 150
		}
		value.Set(reflect.MakeSlice(value.Type(), length, length))
		fallthrough
	case value.Kind() == reflect.Array:
		for index := range value.Len() {
			fillRandomly(value.Index(index), random)
		}
	case value.CanInt():
		value.SetInt(random.Int64N(1000) - 1)
	case value.CanUint():
		value.SetUint(random.Uint64())
	default:
		value.SetBool(random.IntN(2) == 0)
	}
}

func TestAppendToEqualsTheGeneratedEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		for _, message := range []PayloadMessage{&ReadChunksResponse{}, &ReadShardsResponse{}, &WriteReplicaRequest{}, &PutFragmentsRequest{}} {
			fillRandomly(reflect.ValueOf(message).Elem(), random)
			expected, _ := message.(msgp.Marshaler).MarshalMsg(nil)
			var vector buffer.Vector
			message.AppendTo(&vector)
			var actual []byte
			for part := vector.ReadPart(1); len(part) > 0; part = vector.ReadPart(1 + random.IntN(200)) {
				actual = append(actual, part...)
			}
			if !bytes.Equal(actual, expected) || vector.GetSizeBytes() != len(expected) {
				t.Fatalf("type=%T actual=%x expected=%x", message, actual, expected)
			}
			checkReferenceCounts(t, reflect.New(reflect.TypeOf(message).Elem()).Interface().(PayloadMessage), expected)
		}
	}
}

// checkReferenceCounts receives and forwards a message, and expects its buffer to be freed by the last release.
func checkReferenceCounts(t *testing.T, message PayloadMessage, encoded []byte) {
	var pool buffer.Pool
	received := pool.Get(len(encoded))
	contents := received.Bytes()
	copy(contents, encoded)
	if _, err := message.(msgp.Unmarshaler).UnmarshalMsg(contents); err != nil {
		t.Fatal(err)
	}
	message.SetOwner(received)
	var vector buffer.Vector
	message.AppendTo(&vector)
	if request, isRequest := message.(PayloadRequest); isRequest {
		request.Retain()
		request.Release()
	}
	message.Release()
	vector.Reset()
	isKept := bytes.Equal(contents, encoded)
	if received.Release(); !isKept || bytes.Equal(contents, encoded) {
		t.Fatalf("type=%T isKept=%t: the buffer was not freed by its last release", message, isKept)
	}
}

func TestWriteOfPreviousReleaseDecodes(t *testing.T) {
	encoded := msgp.AppendUint8(msgp.AppendArrayHeader(nil, 8), uint8(WriteStepWhole))
	encoded = msgp.AppendBytes(msgp.AppendBytes(encoded, make([]byte, 16)), make([]byte, 78))
	encoded = msgp.AppendBytes(msgp.AppendInt(encoded, 0), []byte("video"))
	encoded = msgp.AppendUint8(msgp.AppendArrayHeader(msgp.AppendArrayHeader(encoded, 0), 0), 1)
	var request WriteReplicaRequest
	if _, err := request.UnmarshalMsg(encoded); err != nil || string(request.Data) != "video" || request.IsNewVideo {
		t.Errorf("request=%+v err=%v", request, err)
	}
}
