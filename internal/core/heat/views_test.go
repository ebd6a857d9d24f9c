package heat

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestViewTableCountsEachReadByteOnce(t *testing.T) {
	const mib, videoBytes = 1 << 20, 16 << 20
	whole, lastSlice := Transfer{0, videoBytes, videoBytes, 0}, Transfer{15 * mib, videoBytes, videoBytes, 0}
	for name, testCase := range map[string]struct {
		transfers     []Transfer
		interval      time.Duration
		expectedBytes int64
	}{
		"two whole views":             {[]Transfer{whole, whole}, 0, 2 * videoBytes},
		"the slices of two viewers":   {[]Transfer{{0, mib, mib, 0}, {0, mib, mib, 0}, lastSlice, lastSlice}, 0, 4 * mib},
		"a prefetch behind a proxy":   {[]Transfer{{0, 5 * mib, videoBytes, 100 * time.Millisecond}}, 0, 256 << 10},
		"a probe":                     {[]Transfer{{0, 2, 2, 0}, {0, 100, videoBytes, 0}}, 0, 102},
		"a slow viewer who leaves":    {[]Transfer{{0, 3 * mib, videoBytes, 10 * time.Second}}, 0, 3 * mib},
		"a fast download that is cut": {[]Transfer{{0, 12 * mib, videoBytes, 0}}, 0, 4 * mib},
		"a fragmented MP4": {[]Transfer{
			{0, 6 * mib, videoBytes, 0}, {4 * mib, 7 * mib, videoBytes, 0}, {2 * mib, 10 * mib, videoBytes, 0},
			{10 * mib, videoBytes, videoBytes, 0}, lastSlice,
		}, time.Second, videoBytes},
		"a seek over unsent bytes": {[]Transfer{{0, 2 * mib, videoBytes, 0}, lastSlice}, 0, mib + 256<<10},
		"an index at the end":      {[]Transfer{{0, 2 * mib, videoBytes, 0}, lastSlice, {48, videoBytes, videoBytes, 0}}, 0, videoBytes},
		"a scan and then a view": {[]Transfer{
			{0, mib, videoBytes, 0}, {4 * mib, 5 * mib, videoBytes, 0}, lastSlice, {1200, videoBytes, videoBytes, 0},
		}, 0, videoBytes},
		"a later view": {[]Transfer{whole, lastSlice}, viewTimeout, videoBytes + mib},
	} {
		var table ViewTable
		var actualBytes int64
		synctest.Test(t, func(*testing.T) {
			for _, transfer := range testCase.transfers {
				table.CountTransfer(7, videoBytes, transfer, func(start, end int64) { actualBytes += end - start })
				time.Sleep(testCase.interval)
			}
		})
		if actualBytes != testCase.expectedBytes {
			t.Errorf("%s: actualBytes=%d expectedBytes=%d", name, actualBytes, testCase.expectedBytes)
		}
	}
}
