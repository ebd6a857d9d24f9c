package wire

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func TestStatusAndErrorRoundTrip(t *testing.T) {
	for status := StatusFailed; status < statusCount; status++ {
		err := status.GetError()
		if err != nil {
			err = fmt.Errorf("wrapped: %w", err)
		}
		if actual := GetStatus(err); actual != status {
			t.Errorf("status=%d actual=%d", status, actual)
		}
	}
	if GetStatus(errors.New("disk failed")) != StatusFailed || !errors.Is(Status(200).GetError(), ErrFailed) {
		t.Error("an unknown error or status must count as a failure")
	}
}

// A rolling upgrade mixes versions whose messages have different numbers of fields.
func TestMessagesTolerateAddedAndAbsentFields(t *testing.T) {
	var digest Digest
	longer := msgp.AppendString(msgp.AppendUint64(msgp.AppendUint32(msgp.AppendArrayHeader(nil, 3), 1), 2), "added")
	if rest, err := digest.UnmarshalMsg(longer); err != nil || len(rest) != 0 || digest != (Digest{Count: 1, Sum: 2}) {
		t.Errorf("added field: digest=%v err=%v", digest, err)
	}
	digest = Digest{}
	if _, err := digest.UnmarshalMsg(msgp.AppendUint32(msgp.AppendArrayHeader(nil, 1), 1)); err != nil || digest != (Digest{Count: 1}) {
		t.Errorf("absent field: digest=%v err=%v", digest, err)
	}
}

func TestLargeFragmentPassesTheDecoderLimits(t *testing.T) {
	request := PutFragmentsRequest{Fragments: []Fragment{{Payload: make([]byte, 20<<20)}}}
	encoded, _ := request.MarshalMsg(nil)
	var decoded PutFragmentsRequest
	if _, err := decoded.UnmarshalMsg(encoded); err != nil || len(decoded.Fragments[0].Payload) != 20<<20 {
		t.Fatalf("err=%v", err)
	}
}

func TestSplitVideoCoversEveryByteWithValidRanges(t *testing.T) {
	for _, sizeBytes := range []int64{1, videoid.ChunkBytes, MaxRangeChunks * videoid.ChunkBytes, 60_000_001} {
		id := videotest.NewSigner().Issue(videoid.Fields{SizeBytes: sizeBytes})
		var totalBytes int64
		for chunkRange := range SplitVideo(id) {
			if err := chunkRange.Validate(); err != nil {
				t.Error(err)
			}
			totalBytes += chunkRange.GetSizeBytes()
		}
		if totalBytes != sizeBytes || (ChunkRange{ID: id, First: id.GetChunkCount(), Count: 1}).Validate() == nil {
			t.Errorf("sizeBytes=%d totalBytes=%d, or a range beyond the end is valid", sizeBytes, totalBytes)
		}
	}
}

func FuzzReadChunksResponse(f *testing.F) {
	seed, _ := (&ReadChunksResponse{Status: StatusOK, Manifest: []byte("m"), Chunks: [][]byte{[]byte("chunk")}}).MarshalMsg(nil)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second ReadChunksResponse
		if _, err := first.UnmarshalMsg(data); err != nil {
			return
		}
		firstEncoding, _ := first.MarshalMsg(nil)
		_, err := second.UnmarshalMsg(firstEncoding)
		if secondEncoding, _ := second.MarshalMsg(nil); err != nil || !bytes.Equal(firstEncoding, secondEncoding) {
			t.Fatalf("the encoding is not stable: err=%v", err)
		}
	})
}
