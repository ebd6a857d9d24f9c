package diskstore_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

const (
	// nodeGroupCount is the number of placement groups in which a node of a 3x10 cluster has a slot.
	nodeGroupCount     = 108
	scalePayloadBytes  = 16
	scaleCapacityCount = 7
	// scaleTailCount records follow the last checkpoint when the filling process exits.
	scaleTailCount   = 60_000
	scaleReadCount   = 500_000
	scaleEnvironment = "BLOBSTORE_SCALE_STEP"
)

// newSyntheticKey is far cheaper than issuing an ID, and as random.
func newSyntheticKey(number int, kind blobstore.Kind) blobstore.Key {
	key := blobstore.Key{ID: videoid.GetBucketStart(uint32(number%nodeGroupCount), 0), Kind: kind}
	var generator rand.PCG
	generator.Seed(uint64(number), 1)
	for offset := 5; offset+8 <= len(key.ID); offset += 8 {
		binary.BigEndian.PutUint64(key.ID[offset:], generator.Uint64())
	}
	return key
}

// newScaleOptions describes one fast volume and scaleCapacityCount capacity volumes.
func newScaleOptions(root string) diskstore.Options {
	options := newOptions(vfs.Default, root)
	options.SetGCPercent = debug.SetGCPercent
	for number := 2; number <= scaleCapacityCount; number++ {
		options.CapacityDirectories = append(options.CapacityDirectories, fmt.Sprintf("%s/capacity-%d", root, number))
	}
	return options
}

// BenchmarkScale fills a node in one process, which exits without Close, and restarts it in another.
// The larger case needs 9 GB under TMPDIR. Run it with -benchtime=1x.
func BenchmarkScale(b *testing.B) {
	for _, recordCount := range []int{3_400_000, 34_000_000} {
		b.Run(strconv.Itoa(recordCount), func(b *testing.B) {
			root := b.TempDir()
			for _, step := range []string{"fill", "restart", "restart", "restart"} {
				command := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkScaleStep$", "-test.benchtime=1x", "-test.timeout=0")
				command.Env = append(os.Environ(), fmt.Sprintf("%s=%s %d %s", scaleEnvironment, step, recordCount, root))
				output, err := command.CombinedOutput()
				if err != nil {
					b.Fatalf("step=%s: %v\n%s", step, err, output)
				}
				b.Logf("%s: %s", step, output[bytes.Index(output, []byte("result"))+len("result "):])
			}
		})
	}
}

// BenchmarkScaleStep is the child process of BenchmarkScale.
func BenchmarkScaleStep(b *testing.B) {
	arguments := strings.SplitN(os.Getenv(scaleEnvironment), " ", 3)
	if len(arguments) != 3 {
		b.Skip("started by BenchmarkScale only")
	}
	recordCount, err := strconv.Atoi(arguments[1])
	storetest.ExpectError(b, err, nil)
	if arguments[0] == "fill" {
		fillNode(b, arguments[2], recordCount)
	} else {
		measureRestart(b, arguments[2], recordCount)
	}
	os.Exit(0) // Like a crash, this leaves the tail to the next Open.
}

func putSyntheticFragments(b testing.TB, store blobstore.Store, first, end int) {
	const batchCount = 2000
	var next atomic.Int64
	var writers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		writers.Go(func() {
			for start := first + int(next.Add(batchCount)) - batchCount; start < end; start = first + int(next.Add(batchCount)) - batchCount {
				records := make([]blobstore.Record, min(batchCount, end-start))
				for index := range records {
					records[index].Key = newSyntheticKey(start+index, blobstore.KindFragment)
					records[index].Payload = records[index].ID[5:][:scalePayloadBytes]
				}
				if err := errors.Join(store.Put(records)...); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	writers.Wait()
}

func fillNode(b *testing.B, root string, recordCount int) {
	start := time.Now()
	harness := startHarness(b, &harness{options: newScaleOptions(root)}, nil)
	putSyntheticFragments(b, harness, 0, recordCount-scaleTailCount)
	harness.expectSuccess(harness.WriteCheckpoints())
	putSyntheticFragments(b, harness, recordCount-scaleTailCount, recordCount)
	fmt.Printf("result seconds=%.0f peakRSS=%s indexBytesPerRecord=%d", time.Since(start).Seconds(), readPeakRSS(b),
		scaleCapacityCount*measureAllocatedBytes(b, root+"/capacity/index")/int64(recordCount))
}

func measureRestart(b *testing.B, root string, recordCount int) {
	start := time.Now()
	store, err := diskstore.Open(newScaleOptions(root))
	storetest.ExpectError(b, err, nil)
	fmt.Printf("result openSeconds=%.2f openReads=%d openRSS=%s", time.Since(start).Seconds(), countReadCalls(b), readPeakRSS(b))
	if actualCount := store.GetUsage().FragmentCount; actualCount != int64(recordCount) {
		b.Fatalf("actualCount=%d expectedCount=%d", actualCount, recordCount)
	}
	storetest.ExpectError(b, store.LoadLocators(), nil)
	fmt.Printf(" loadedSeconds=%.1f loadedReads=%d", time.Since(start).Seconds(), countReadCalls(b))
	for _, phase := range []string{"first", "second"} {
		start, startCount := time.Now(), countReadCalls(b)
		for range scaleReadCount {
			key := newSyntheticKey(rand.IntN(recordCount), blobstore.KindFragment)
			if data, err := storetest.ReadRange(store, key, 0, 0, -1); err != nil || !bytes.Equal(data, key.ID[5:][:scalePayloadBytes]) {
				b.Fatalf("%s: data=%x err=%v", key.GetLabel(), data, err)
			}
		}
		fmt.Printf(" %s(readsPerFragment=%.3f timePerFragment=%v)", phase,
			float64(countReadCalls(b)-startCount)/scaleReadCount, time.Since(start)/scaleReadCount)
	}
	start, startCount := time.Now(), countReadCalls(b)
	for range scaleReadCount {
		_, err := storetest.ReadRange(store, newSyntheticKey(rand.IntN(recordCount), blobstore.KindReplica), 0, 0, -1)
		storetest.ExpectError(b, err, blobstore.ErrNotFound)
	}
	fmt.Printf(" readsPerReplicaLookup=%.3f timePerReplicaLookup=%v", float64(countReadCalls(b)-startCount)/scaleReadCount, time.Since(start)/scaleReadCount)
	start = time.Now()
	for group := range uint32(nodeGroupCount) {
		store.GetDigests(group, blobstore.KindFragment)
	}
	fmt.Printf(" allDigests=%v peakRSS=%s", time.Since(start), readPeakRSS(b))
}

// countReadCalls returns the read system calls of this process. It counts those that bypass vfs.File too.
func countReadCalls(b *testing.B) int { return readProcessCounter(b, "io", "syscr:") }

func readPeakRSS(b *testing.B) string {
	return fmt.Sprintf("%dMiB", readProcessCounter(b, "status", "VmHWM:")>>10)
}

func readProcessCounter(b *testing.B, fileName, label string) int {
	content, err := os.ReadFile("/proc/self/" + fileName)
	storetest.ExpectError(b, err, nil)
	_, rest, _ := strings.Cut(string(content), label)
	value, err := strconv.Atoi(strings.Fields(rest)[0])
	storetest.ExpectError(b, err, nil)
	return value
}
