package diskstore_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
)

// TestAvailableBytes has two capacity directories on one file system, and writes no record.
func TestAvailableBytes(t *testing.T) {
	const mebibyte, totalBytes = 1 << 20, 1600 << 20 // The reserve of the file system is 100 MiB.
	for name, test := range map[string]struct{ limitBytes, diskBytes, expectedLimitBytes, expectedAvailableBytes int64 }{
		"empty file system":              {0, totalBytes, totalBytes, 1500 * mebibyte},
		"other files":                    {0, 130 * mebibyte, totalBytes, 30 * mebibyte},
		"other files within the reserve": {0, 70 * mebibyte, totalBytes, 0},
		"limit":                          {320 * mebibyte, totalBytes, 320 * mebibyte, 300 * mebibyte},
		"limit and other files":          {320 * mebibyte, 300 * mebibyte, 320 * mebibyte, 200 * mebibyte},
	} {
		t.Run(name, func(t *testing.T) {
			harness := newMemoryHarness(t, func(options *diskstore.Options) {
				options.CapacityDirectories, options.CapacityLimitBytes = []string{"/data/first", "/data/second"}, test.limitBytes
			})
			harness.memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: uint64(test.diskBytes)})
			if usage := harness.GetUsage().Capacity; usage.LimitBytes != test.expectedLimitBytes || usage.AvailableBytes != test.expectedAvailableBytes {
				t.Errorf("usage=%+v expected=%+v", usage, test)
			}
		})
	}
}
