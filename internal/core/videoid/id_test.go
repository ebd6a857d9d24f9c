package videoid_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math"
	"regexp"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// goldenText was computed from the documented format with Python's hmac and base64 modules.
const goldenText = "AQECAwQwMTIzNDU2Nzg5YWJjZGVmAAAAAAADAYvP5Wh7AWQ3s6w4RlEz_7Y7dSc6jbVIxVhGXXnbA_01nGzVvZ2F8VaHulKVhKNJeEGe"

func newGoldenSigner() *videoid.Signer { return videoid.NewSigner([]byte("golden cluster key")) }

func drawFields(t *rapid.T) videoid.Fields {
	return videoid.Fields{
		Group:      rapid.Uint32Max(math.MaxUint32-1).Draw(t, "group"),
		Key:        [videoid.KeyBytes]byte(rapid.SliceOfN(rapid.Byte(), videoid.KeyBytes, videoid.KeyBytes).Draw(t, "key")),
		SizeBytes:  rapid.Int64Range(1, 1<<48-1).Draw(t, "sizeBytes"),
		CreatedAt:  time.UnixMilli(rapid.Int64Range(0, 1<<48-1).Draw(t, "createdAt")),
		MediaType:  videoid.MediaType(rapid.Byte().Draw(t, "mediaType")),
		RootDigest: videoid.Digest(rapid.SliceOfN(rapid.Byte(), videoid.DigestBytes, videoid.DigestBytes).Draw(t, "rootDigest")),
	}
}

func TestGoldenID(t *testing.T) {
	rootDigest, err := hex.DecodeString("6437b3ac38465133ffb63b75273a8db548c558465d79db03fd359c6cd5bd9d85") // BLAKE3 of "abc"
	if err != nil {
		t.Fatal(err)
	}
	if actual := videoid.ComputeDigest([]byte("abc")); !bytes.Equal(actual[:], rootDigest) {
		t.Errorf("actualDigest=%x expectedDigest=%x", actual, rootDigest)
	}
	id := newGoldenSigner().Issue(videoid.Fields{
		Group: 0x01020304, Key: [videoid.KeyBytes]byte([]byte("0123456789abcdef")), SizeBytes: 3,
		CreatedAt: time.UnixMilli(1_700_000_000_123), MediaType: videoid.FindMediaType("video/mp4"), RootDigest: videoid.Digest(rootDigest),
	})
	if id.String() != goldenText {
		t.Errorf("actualText=%s expectedText=%s", id, goldenText)
	}
	if id.GetBucket() != '0'/4 || id.GetHash() != 0x3839616263646566 || id.GetLabel() != goldenText[:20] {
		t.Errorf("bucket=%d hash=%x label=%s", id.GetBucket(), id.GetHash(), id.GetLabel())
	}
}

func TestIssuedIDRoundTrips(t *testing.T) {
	signer := newGoldenSigner()
	rapid.Check(t, func(t *rapid.T) {
		fields := drawFields(t)
		issued := signer.Issue(fields)
		id, err := signer.Authenticate([]byte(issued.String()))
		if err != nil || id != issued || len(id.String()) != videoid.TextLength {
			t.Fatalf("id=%s issued=%s err=%v", id, issued, err)
		}
		actual := videoid.Fields{
			Group: id.GetGroup(), Key: fields.Key, SizeBytes: id.GetSizeBytes(),
			CreatedAt: id.GetCreatedAt(), MediaType: id.GetMediaType(), RootDigest: id.GetRootDigest(),
		}
		if actual != fields {
			t.Fatalf("actualFields=%+v expectedFields=%+v", actual, fields)
		}
	})
}

func TestEveryFlippedBitIsRejected(t *testing.T) {
	signer := newGoldenSigner()
	id, err := signer.Authenticate([]byte(goldenText))
	if err != nil {
		t.Fatal(err)
	}
	for bitIndex := range videoid.EncodedBytes * 8 {
		flipped := id
		flipped[bitIndex/8] ^= 1 << (bitIndex % 8)
		if _, err := signer.Authenticate([]byte(flipped.String())); !errors.Is(err, videoid.ErrInvalid) {
			t.Errorf("binary bitIndex=%d: err=%v, expected ErrInvalid", bitIndex, err)
		}
	}
	for bitIndex := range videoid.TextLength * 8 {
		flipped := []byte(goldenText)
		flipped[bitIndex/8] ^= 1 << (bitIndex % 8)
		if _, err := signer.Authenticate(flipped); !errors.Is(err, videoid.ErrInvalid) {
			t.Errorf("text bitIndex=%d: err=%v, expected ErrInvalid", bitIndex, err)
		}
	}
	if _, err := videoid.NewSigner([]byte("other key")).Authenticate([]byte(goldenText)); !errors.Is(err, videoid.ErrInvalid) {
		t.Errorf("other cluster: err=%v, expected ErrInvalid", err)
	}
}

func TestParseNamesTheCause(t *testing.T) {
	for text, expectedCause := range map[string]string{
		"":                        "length=0",
		goldenText + "A":          "length=105",
		goldenText[:103] + "+":    "base64url",
		goldenText[:102] + "\r\n": "base64url",
		"B" + goldenText[1:]:      "formatVersion=5",
		videoid.ID{1}.String():    "sizeBytes=0",
	} {
		if _, err := videoid.Parse(text); !errors.Is(err, videoid.ErrInvalid) || !strings.Contains(err.Error(), expectedCause) {
			t.Errorf("text=%q: err=%v expectedCause=%q", text, err, expectedCause)
		}
	}
}

func TestBucketsAreContiguousInByteOrder(t *testing.T) {
	signer := newGoldenSigner()
	rapid.Check(t, func(t *rapid.T) {
		id := signer.Issue(drawFields(t))
		for bucket := range videoid.BucketCount + 1 {
			start := videoid.GetBucketStart(id.GetGroup(), bucket)
			if order := bytes.Compare(start[:], id[:]); order == 0 || (order < 0) != (bucket <= id.GetBucket()) {
				t.Fatalf("bucket=%d idBucket=%d order=%d", bucket, id.GetBucket(), order)
			}
		}
		if videoid.GetBucketStart(id.GetGroup(), videoid.BucketCount) != videoid.GetBucketStart(id.GetGroup()+1, 0) {
			t.Fatalf("group=%d does not end at the start of the next group", id.GetGroup())
		}
	})
}

func TestMediaTypesAreSafeToServe(t *testing.T) {
	safePattern := regexp.MustCompile(`^(video|audio|image)/[^+]+$|mpegurl$|/(dash\+xml|ttml\+xml|vtt|x-subrip|x-ssa|vnd\.coralreel\.s3-(extent|journal))$`)
	for code := range 256 {
		contentType := videoid.MediaType(code).String()
		if contentType == "application/octet-stream" {
			continue
		}
		isMedia := safePattern.MatchString(contentType)
		if !isMedia || videoid.FindMediaType(contentType) != videoid.MediaType(code) {
			t.Errorf("code=%d contentType=%q", code, contentType)
		}
	}
	if actual := videoid.FindMediaType("text/html"); actual != videoid.MediaTypeUnknown {
		t.Errorf("text/html has code=%d, expected MediaTypeUnknown", actual)
	}
}

// FuzzParse checks that an ID has exactly one text form.
func FuzzParse(f *testing.F) {
	f.Add(goldenText)
	f.Add(goldenText[:100] + "\r\n==")
	f.Fuzz(func(t *testing.T, text string) {
		id, err := videoid.Parse(text)
		if err != nil && !errors.Is(err, videoid.ErrInvalid) {
			t.Fatalf("err=%v, expected ErrInvalid", err)
		}
		if err == nil && (id.String() != text || id.GetChunkBytes(id.GetChunkCount()-1) < 1) {
			t.Fatalf("text=%q parsed=%s sizeBytes=%d", text, id, id.GetSizeBytes())
		}
	})
}
