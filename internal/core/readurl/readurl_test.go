package readurl

import (
	"bytes"
	"encoding/base64"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func newTestGrant() Grant {
	id, _ := videotest.GenerateVideo(1, 77, 1000)
	return Grant{ID: id, ExpiresAt: time.UnixMilli(1_800_000_000_123), MediaType: videoid.FindMediaType("video/webm")}
}

func TestTokenHidesAllButTheGroup(t *testing.T) {
	grant := newTestGrant()
	text := EncodeToken("current", grant)
	actual, err := DecodeToken([]string{"next", "current"}, []byte(text))
	if err != nil || actual.ID != grant.ID || actual.MediaType != grant.MediaType || EncodeToken("current", actual) != text {
		t.Fatalf("actual=%v expected=%v err=%v", actual, grant, err)
	}
	token, _ := base64.RawURLEncoding.DecodeString(text)
	if len(text) != 144 || !bytes.HasPrefix(token, grant.ID[:routeBytes]) || text != EncodeToken("current", grant) {
		t.Errorf("token=%s must have 144 characters, start like the ID, and be deterministic", text)
	}
	for offset := routeBytes; offset+4 <= len(grant.ID); offset++ {
		if bytes.Contains(token[routeBytes:], grant.ID[offset:offset+4]) {
			t.Errorf("the token contains the bytes of the ID at offset=%d", offset)
		}
	}
	if _, err := DecodeToken([]string{"other"}, []byte(text)); !errors.Is(err, ErrInvalid) {
		t.Errorf("another key: err=%v", err)
	}
	for bitIndex := range 8 * len(token) {
		edited := slices.Clone(token)
		edited[bitIndex/8] ^= 1 << (bitIndex % 8)
		if _, err := DecodeToken([]string{"current"}, base64.RawURLEncoding.AppendEncode(nil, edited)); err == nil {
			t.Errorf("a token with bitIndex=%d inverted is valid", bitIndex)
		}
	}
}

func TestTokenHasTheRouteOfItsID(t *testing.T) {
	const routeLength = 7 // The characters by which the proxies route.
	for seed := range 1000 {
		id, _ := videotest.GenerateVideo(uint64(seed), uint32(seed), 1)
		expiresAt := time.Unix(1_800_000_000+int64(seed), 0)
		text := EncodeToken("key", Grant{ID: id, ExpiresAt: expiresAt})
		actual, err := DecodeToken([]string{"key"}, []byte(text))
		if lead := expiresAt.Sub(actual.ExpiresAt); err != nil || lead != 0 || text[:routeLength] != id.String()[:routeLength] {
			t.Fatalf("token=%.7s id=%.7s lead=%v err=%v", text, id, lead, err)
		}
	}
}

// FuzzDecodeToken checks that a grant has exactly one token.
func FuzzDecodeToken(f *testing.F) {
	token := EncodeToken("key", newTestGrant())
	for _, seed := range []string{"", token, token + "\n", token[:140] + "\r\n\r\n"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := DecodeToken([]string{"key"}, []byte(text)); (err == nil) != (text == token) {
			t.Errorf("text=%q err=%v", text, err)
		}
	})
}
