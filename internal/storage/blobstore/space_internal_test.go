package blobstore

import "testing"

func TestDivideSpace(t *testing.T) {
	const totalBytes = 1600 // The reserve is 100.
	for _, test := range []struct {
		availableBytes, demotionBytes int64
		expected                      freeSpace
	}{
		{1600, 0, freeSpace{1500, 1500, 1500}},
		{500, 20, freeSpace{400, 380, 420}},
		{500, 400, freeSpace{400, 0, 450}},
		{100, 400, freeSpace{0, -400, 50}},
		{0, 400, freeSpace{-100, -500, -50}},
	} {
		if actual := divideSpace(totalBytes, test.availableBytes, test.demotionBytes); actual != test.expected {
			t.Errorf("%+v: actual=%+v", test, actual)
		}
	}
}
