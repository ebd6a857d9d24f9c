package diskstore_test

import (
	"bytes"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func useFormatVersion1(options *diskstore.Options) { options.FormatVersion = clustermap.FormatVersion1 }

func (harness *harness) expectIdentityVersion(expected string) {
	for _, directory := range harness.listDirectories() {
		content := harness.readFile(directory + "/IDENTITY")
		if !bytes.HasPrefix(content, []byte(`{"format_version":`+expected+`,"cluster_id":"cluster",`)) {
			harness.t.Fatalf("directory=%q: identity=%q, expected formatVersion=%s", directory, content, expected)
		}
	}
}

func TestRaiseOfFormatVersionIsPermanentAndNoCopy(t *testing.T) {
	harness := newDiskHarness(t, useFormatVersion1)
	storetest.PutRecords(t, harness, storetest.NewRecord(1, blobstore.KindTombstone, 0))
	harness.expectSuccess(harness.SetValue("claim", []byte("kept")))
	harness.expectIdentityVersion("1")
	harness.expectSuccess(harness.RaiseFormatVersion(clustermap.FormatVersion2))
	harness.restartWith(func() {})
	harness.expectSuccess(harness.RaiseFormatVersion(clustermap.FormatVersion1))
	harness.expectIdentityVersion("2")
	if value, err := harness.GetValue("claim"); string(value) != "kept" || harness.HasCopiedVolume() {
		t.Errorf("value=%q err=%v hasCopiedVolume=%t", value, err, harness.HasCopiedVolume())
	}
}

func TestVolumeOfLaterFormatVersionIsRefused(t *testing.T) {
	harness := newMemoryHarness(t)
	harness.expectSuccess(harness.RaiseFormatVersion(clustermap.NewestFormatVersion + 1))
	harness.expectSuccess(harness.Close())
	if _, err := diskstore.Open(harness.options); !errors.Is(err, clustermap.ErrUnsupportedFormat) {
		t.Errorf("err=%v, expected ErrUnsupportedFormat", err)
	}
}

func TestCrashDuringRaiseOfFormatVersionLosesNothing(t *testing.T) {
	type crash struct {
		image    *vfs.MemFS
		tornPath string
	}
	var raising atomic.Pointer[harness]
	var crashes []crash
	recordCrash := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if current := raising.Load(); current != nil && strings.Contains(operation.Path, "/IDENTITY") {
			recorded := crash{image: current.cloneCrashImage(0, 1)}
			if operation.Kind == errorfs.OpFileSync && strings.HasSuffix(operation.Path, "/IDENTITY") {
				recorded.tornPath = operation.Path
			}
			crashes = append(crashes, recorded)
		}
		return nil
	})
	harness := newMemoryHarness(t, useFormatVersion1, func(options *diskstore.Options) {
		options.WrapFileSystem = func(wrapped vfs.FS) vfs.FS { return errorfs.Wrap(wrapped, recordCrash) }
	})
	storetest.PutRecords(t, harness, storetest.NewRecord(1, blobstore.KindReplica, 100), storetest.NewRecord(2, blobstore.KindFragment, 100))
	raising.Store(harness)
	harness.expectSuccess(harness.RaiseFormatVersion(clustermap.FormatVersion2))
	raising.Store(nil)

	tornCount := 0
	for index, recorded := range crashes {
		harness.restartFrom(recorded.image)
		if recorded.tornPath != "" {
			tornCount++
			harness.restartWith(func() { harness.overwriteBytes(recorded.tornPath, 0, make([]byte, 100)) })
		}
		if usage := harness.GetUsage(); usage.ReplicaCount != 1 || usage.FragmentCount != 1 {
			t.Fatalf("crashIndex=%d: usage=%+v", index, usage)
		}
		harness.expectSuccess(harness.RaiseFormatVersion(clustermap.FormatVersion2))
		harness.expectIdentityVersion("2")
	}
	if tornCount != len(harness.listDirectories()) {
		t.Errorf("tornCount=%d, expected one torn write per volume", tornCount)
	}
}

func TestRaiseOfFormatVersionReportsStalledVolume(t *testing.T) {
	t.Parallel()
	disk := &observedDisk{}
	harness := newMemoryHarness(t, useFormatVersion1, disk.wrapFileSystem)
	resume := disk.stallDirectory(t, "/data/fast", false)
	result := make(chan error, 1)
	go func() { result <- harness.RaiseFormatVersion(clustermap.FormatVersion2) }()
	select {
	case err := <-result:
		storetest.ExpectError(t, err, blobstore.ErrStalled)
	case <-time.After(time.Minute):
		t.Fatal("RaiseFormatVersion is blocked by a stalled volume")
	}
	resume()
	testsupport.WaitUntil(t, time.Minute, "the raise succeeds", func() bool {
		return harness.RaiseFormatVersion(clustermap.FormatVersion2) == nil
	})
	harness.expectIdentityVersion("2")
}
