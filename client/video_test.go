package client

import (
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
