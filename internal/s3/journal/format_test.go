package journal

import (
	"bytes"
	"errors"
	"testing"
)

var (
	testKey    = requireValue(NewKey(bytes.Repeat([]byte{1}, keyBytes)))
	testHeader = Header{KindSegment, 2, 3, 4, 5, BatchID{6}, BatchID{15: 7}}
)

func TestVideoRoundTrips(t *testing.T) {
	expectedPayload := []byte("the rows of a batch")
	video := testKey.Encode(testHeader, expectedPayload)
	header, payload, err := testKey.Decode(video)
	if err != nil || header != testHeader || !bytes.Equal(payload, expectedPayload) {
		t.Fatalf("header=%+v payload=%q error=%v", header, payload, err)
	}
	if header, err := testKey.DecodeHeader(video[:PrefixBytes]); err != nil || header != testHeader {
		t.Errorf("prefix: header=%+v error=%v", header, err)
	}
	otherVideo := testKey.Encode(testHeader, expectedPayload)
	if bytes.Contains(video, expectedPayload) || bytes.Equal(video[PrefixBytes:], otherVideo[PrefixBytes:]) {
		t.Error("the payload is not encrypted under a key of its own")
	}
}

func TestModifiedVideoIsRefused(t *testing.T) {
	video := testKey.Encode(testHeader, []byte("payload"))
	for offset := range video {
		modified := bytes.Clone(video)
		modified[offset] ^= 0x80
		expectedErr := ErrForeign
		if offset >= len(magic) && offset < saltOffset {
			expectedErr = ErrUnknownVersion
		}
		if _, _, err := testKey.Decode(modified); !errors.Is(err, expectedErr) {
			t.Errorf("modified at offset=%d: error=%v, expected %v", offset, err, expectedErr)
		}
		if _, _, err := testKey.Decode(video[:offset]); !errors.Is(err, ErrForeign) {
			t.Errorf("truncated at offset=%d: error=%v", offset, err)
		}
	}
}

func TestOtherKeyIsRefused(t *testing.T) {
	otherKey := requireValue(NewKey(bytes.Repeat([]byte{2}, keyBytes)))
	if _, err := otherKey.DecodeHeader(testKey.Encode(testHeader, nil)); !errors.Is(err, ErrForeign) {
		t.Errorf("DecodeHeader: error=%v", err)
	}
	if _, err := otherKey.DecryptSecret(testKey.EncryptSecret([]byte("secret"))); !errors.Is(err, ErrForeign) {
		t.Errorf("DecryptSecret: error=%v", err)
	}
	if _, err := NewKey(make([]byte, keyBytes-1)); err == nil {
		t.Error("NewKey accepts a short secret")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(testKey.Encode(testHeader, []byte("payload")))
	f.Add([]byte(magic))
	f.Fuzz(func(t *testing.T, video []byte) {
		header, payload, err := testKey.Decode(video)
		if err == nil && (header != testHeader || string(payload) != "payload") {
			t.Fatalf("Decode accepts a forged video: header=%+v payload=%q", header, payload)
		}
		if _, payload, err := testKey.Decode(testKey.Encode(testHeader, video)); err != nil || !bytes.Equal(payload, video) {
			t.Fatalf("round trip: payload=%q error=%v", payload, err)
		}
	})
}
