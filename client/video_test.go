package client

import (
	"encoding/base64"
	"errors"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func FuzzSeveralIDsAreRefused(f *testing.F) {
	first, _ := videotest.GenerateVideo(1, 0, 10)
	second, _ := videotest.GenerateVideo(2, 0, 10)
	const prefix = "https://a.invalid/v1/videos/"
	for _, separator := range []string{".mp4\n", " ", ",", ".mp4", "?t=1,", "#t=1;"} {
		f.Add("", separator)
		f.Add(prefix, separator+prefix)
	}
	f.Fuzz(func(t *testing.T, prefix, separator string) {
		if _, err := ParseID(prefix + first.String() + separator + second.String()); !errors.Is(err, ErrInvalidID) {
			t.Errorf("prefix=%q separator=%q err=%v", prefix, separator, err)
		}
	})
}

func TestQueryOfAVideoURLIsNoSecondID(t *testing.T) {
	id, _ := videotest.GenerateVideo(1, 0, 10)
	queries := []string{"filename=" + id.String() + ".mp4"}
	for seed := range uint64(200) {
		_, signature := videotest.GenerateVideo(seed, 0, 512)
		queries = append(queries, "token="+base64.RawURLEncoding.EncodeToString(signature))
	}
	for _, query := range queries {
		if video, err := ParseID("https://a.invalid/v1/videos/" + id.String() + ".mp4?" + query); err != nil || video.ID != id.String() {
			t.Fatalf("query=%q id=%q err=%v", query, video.ID, err)
		}
	}
}
