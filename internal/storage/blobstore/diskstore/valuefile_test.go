package diskstore_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

const pinLevelName = blobstore.PinLevelValuePrefix + "0"

func runForFileValues(t *testing.T, run func(t *testing.T, name string)) {
	t.Parallel()
	for _, name := range []string{blobstore.HeatValueName, pinLevelName} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, name)
		})
	}
}

func (harness *harness) setValues(name string, values ...string) {
	harness.t.Helper()
	for _, value := range values {
		harness.expectSuccess(harness.SetValue(name, []byte(value)))
	}
}

func (harness *harness) expectAnyValue(name string, expected ...string) {
	harness.t.Helper()
	if actual, err := harness.GetValue(name); err != nil || !slices.Contains(expected, string(actual)) {
		harness.t.Fatalf("name=%q actualValue=%q expectedValues=%q err=%v", name, actual, expected, err)
	}
}

func TestLargeValuesAreWrittenAlone(t *testing.T) {
	var valueFileWriteCount atomic.Int64
	harness := newMemoryHarness(t, withSecondCapacityVolume, withInjector(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, ".value") {
			valueFileWriteCount.Add(1)
		}
		return nil
	}))
	largeValue, state := strings.Repeat("x", 1<<20), harness.readFile("/data/capacity/STATE")
	for name, expectedCount := range map[string]int64{blobstore.HeatValueName: 1, blobstore.ScrubValueName: 1, pinLevelName: 3} {
		harness.setValues(name, largeValue)
		valueFileWriteCount.Store(0)
		harness.setValues(name, largeValue)
		if writeCount := valueFileWriteCount.Swap(0); writeCount != expectedCount {
			t.Errorf("name=%q writeCount=%d expectedCount=%d", name, writeCount, expectedCount)
		}
	}
	if !bytes.Equal(harness.readFile("/data/capacity/STATE"), state) {
		t.Error("a value with its own file has rewritten STATE")
	}
	harness.setValues("name", "value")
	storetest.PutRecords(t, harness, storetest.NewRecord(0, blobstore.KindTombstone, 0))
	if stateBytes := len(harness.readFile("/data/capacity/STATE")); stateBytes > 1024 || valueFileWriteCount.Load() != 0 {
		t.Errorf("stateBytes=%d valueFileWriteCount=%d, expected at most 1024 and 0", stateBytes, valueFileWriteCount.Load())
	}
}

func TestFileValueIsAtomicInCrash(t *testing.T) {
	runForFileValues(t, func(t *testing.T, name string) {
		var mutex sync.Mutex
		var images []*vfs.MemFS
		harness := newMemoryHarness(t, withSecondCapacityVolume)
		harness.setValues(name, "first", "second")
		harness.restartWith(func() {
			withInjector(func(errorfs.Op) error {
				mutex.Lock()
				defer mutex.Unlock()
				images = append(images, harness.cloneCrashImage(50, uint64(len(images))))
				return nil
			})(&harness.options)
		})
		harness.setValues(name, "third")
		harness.crashAndRestart()
		harness.expectAnyValue(name, "third")
		for _, image := range images {
			harness.restartFrom(image)
			harness.expectAnyValue(name, "second", "third")
			if paths := harness.listFiles("/data/capacity", ".value.tmp"); len(paths) > 0 {
				t.Fatalf("paths=%v remain after a start", paths)
			}
		}
	})
}

func TestFileValueSurvivesLossOfAnyCopy(t *testing.T) {
	runForFileValues(t, func(t *testing.T, name string) {
		expectedValues := []string{"third"}
		if name == blobstore.HeatValueName {
			expectedValues = append(expectedValues, "second")
		}
		for _, directory := range []string{"/data/fast", "/data/capacity", secondDirectory} {
			for _, corruptOffset := range []int64{-1, 0, 11, 12, 17, 21} {
				harness := newMemoryHarness(t, withSecondCapacityVolume)
				harness.setValues(name, "first", "second", "third")
				if corruptOffset < 0 {
					harness.restartWithRename(directory, "/unmounted")
				} else {
					harness.restartWith(func() { harness.overwriteBytes(directory+"/"+name+".value", corruptOffset, []byte("bad")) })
					harness.expectFailedVolumeCount(0)
				}
				harness.expectAnyValue(name, expectedValues...)
			}
		}
	})
}

func TestReturningVolumeRevivesNoFileValue(t *testing.T) {
	runForFileValues(t, func(t *testing.T, name string) {
		for _, newValue := range []string{"new", ""} {
			harness := newMemoryHarness(t)
			harness.setValues(name, "first", "second")
			harness.restartWithRename("/data/fast", "/unmounted")
			harness.setValues(name, newValue)
			harness.restartWithRename("/unmounted", "/data/fast")
			harness.expectAnyValue(name, newValue)
		}
	})
}

func TestPinsSurviveReplacementOfEachVolumeInTurn(t *testing.T) {
	harness := newMemoryHarness(t)
	harness.setValues(pinLevelName, "value")
	for _, directory := range harness.listDirectories() {
		harness.restartWith(func() {
			harness.expectSuccess(harness.memory.RemoveAll(directory))
			_, err := diskstore.Format(harness.options)
			harness.expectSuccess(err)
		})
		harness.expectAnyValue(pinLevelName, "value")
	}
}

func TestFileValueIsSavedBesideFaultyVolume(t *testing.T) {
	runForFileValues(t, func(t *testing.T, name string) {
		for _, errno := range []error{syscall.ENOSPC, syscall.EIO} {
			harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSync && strings.HasPrefix(op.Path, "/data/fast/"+name) {
					return errno
				}
				return nil
			}))
			harness.setValues(name, "first", "second")
			harness.crashAndRestart()
			harness.expectAnyValue(name, "second")
		}
	})
}

func TestFileValueIsSavedBesideStalledVolume(t *testing.T) {
	runForFileValues(t, func(t *testing.T, name string) {
		disk := &observedDisk{}
		harness := newMemoryHarness(t, disk.wrapFileSystem)
		resume := disk.stallDirectory(t, "/data/fast", false)
		harness.setValues(name, "first", "second", "third")
		image := harness.cloneCrashImage(0, 0)
		resume()
		harness.restartFrom(image)
		harness.expectAnyValue(name, "third")
	})
}

func TestFullDisksKeepFileValue(t *testing.T) {
	runForFileValues(t, func(t *testing.T, name string) {
		harness, fillDisks := newFillableHarness(t)
		harness.setValues(name, "saved")
		fillDisks()
		storetest.ExpectError(t, harness.SetValue(name, []byte("refused")), blobstore.ErrFull)
		storetest.PutRecords(t, harness, storetest.NewRecord(0, blobstore.KindTombstone, 0))
		harness.expectSuccess(harness.ClearValues())
		harness.expectAnyValue(name, "saved")
		harness.restartWith(func() {})
		harness.expectAnyValue(name, "saved")
	})
}

func TestFileValueIsNotWrittenToWipedDirectory(t *testing.T) {
	harness := newDiskHarness(t)
	directory := harness.options.FastDirectories[0]
	harness.expectSuccess(os.Remove(directory + "/IDENTITY"))
	harness.setValues(pinLevelName, "value")
	if paths := harness.listFiles(directory, ".value"); len(paths) > 0 {
		t.Errorf("paths=%v, expected none", paths)
	}
}

// editStateFile returns the previous JSON of the STATE in directory.
func (harness *harness) editStateFile(directory string, editFields func(map[string]any)) []byte {
	var fields map[string]any
	previous, _, _ := bytes.Cut(harness.readFile(directory+"/STATE"), []byte("\n"))
	harness.expectSuccess(json.Unmarshal(previous, &fields))
	editFields(fields)
	line, err := json.Marshal(fields)
	harness.expectSuccess(err)
	harness.replaceFile(directory+"/STATE", fmt.Appendf(line, "\n%08x\n", crc32.Checksum(line, crc32.MakeTable(crc32.Castagnoli))))
	return previous
}

// swapStateValues stores values as field of each STATE, as an earlier release does, and returns the previous ones.
func (harness *harness) swapStateValues(field string, values map[string][]byte) map[string][]byte {
	var previous struct{ Values map[string][]byte }
	for _, directory := range harness.listDirectories() {
		line := harness.editStateFile(directory, func(fields map[string]any) {
			delete(fields, "values")
			fields[field] = values
		})
		harness.expectSuccess(json.Unmarshal(line, &previous))
	}
	return previous.Values
}

func TestValuesOfStateFileReplaceOlderValueFiles(t *testing.T) {
	harness := newMemoryHarness(t)
	names := []string{blobstore.HeatValueName, blobstore.ScrubValueName, blobstore.PinsValueName, blobstore.AbortsValueName, "name"}
	for _, field := range []string{"values", "extra_values"} {
		oldValues := map[string][]byte{}
		for _, name := range names {
			harness.setValues(name, "first", "new "+name)
			oldValues[name] = []byte("old " + name)
		}
		harness.restartWith(func() { harness.swapStateValues(field, oldValues) })
		for range 2 {
			for _, name := range names {
				harness.expectAnyValue(name, "old "+name)
			}
			if state := harness.readFile("/data/capacity/STATE"); bytes.Contains(state, []byte(`"heat"`)) {
				t.Fatalf("the heat remains in state=%s", state)
			}
			harness.crashAndRestart()
		}
	}
}
