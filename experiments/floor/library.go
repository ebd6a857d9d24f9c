//go:build linux

package main

import (
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"unsafe"

	"github.com/klauspost/reedsolomon"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

const (
	// A rebuild reads localShardCount data shards from its region, and parity shards from the next region.
	dataShardCount   = 15
	parityShardCount = 12
	localShardCount  = 9
	remoteShardCount = dataShardCount - localShardCount

	maxVideoBytes = 64 << 10
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// generateContents returns the same incompressible videos in every process. Their sizes follow a bounded Pareto
// distribution from 2 to 60 KB, with a mean of 8.3 KB.
func generateContents(contentCount int) [][]byte {
	const minBytes, maxBytes, shape = 2000.0, 60_000.0, 0.85
	random := rand.NewChaCha8([32]byte{})
	contents := make([][]byte, contentCount)
	for index := range contents {
		_, quantile := math.Modf(0.75 + float64(index)*(math.Phi-1))
		sizeBytes := minBytes / math.Pow(1-quantile*(1-math.Pow(minBytes/maxBytes, shape)), 1/shape)
		contents[index] = make([]byte, int(sizeBytes))
		_, _ = random.Read(contents[index]) // It never fails.
	}
	return contents
}

// record locates a replica or a shard in a library's file.
type record struct {
	offset, sizeBytes int
	checksum          uint32
}

type video struct {
	content []byte
	digest  videoid.Digest
	replica record
	shards  [dataShardCount]record // Those that a rebuild reads.
}

// library is one node's cache and disk. Its file is in memory, like the tmpfs of the product's benchmarks.
type library struct {
	videos     []video
	codec      reedsolomon.Encoder
	file       *os.File
	descriptor uintptr
	shards     [dataShardCount + parityShardCount][]byte
}

func newLibrary(contentCount int) (*library, error) {
	codec, err := reedsolomon.New(dataShardCount, parityShardCount, reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		return nil, err
	}
	var records []byte
	appendRecord := func(data []byte) record {
		offset := len(records)
		records = append(records, data...)
		return record{offset: offset, sizeBytes: len(data), checksum: crc32.Checksum(data, checksumTable)}
	}
	videos := make([]video, contentCount)
	for index, content := range generateContents(contentCount) {
		shardBytes := (len(content)/dataShardCount + 64) &^ 63
		stripe := make([]byte, (dataShardCount+parityShardCount)*shardBytes)
		copy(stripe, content)
		shards := slices.Collect(slices.Chunk(stripe, shardBytes))
		if err := codec.Encode(shards); err != nil {
			return nil, err
		}
		videos[index] = video{content: content, digest: videoid.ComputeDigest(content), replica: appendRecord(content)}
		for slot := range dataShardCount {
			videos[index].shards[slot] = appendRecord(shards[getShardIndex(slot)])
		}
	}
	descriptor, err := unix.MemfdCreate("records", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), "records")
	_, err = file.Write(records)
	return &library{videos: videos, codec: codec, file: file, descriptor: uintptr(descriptor)}, err
}

// getShardIndex returns the index in the stripe of the shard that a rebuild reads from slot.
func getShardIndex(slot int) int {
	if slot < localShardCount {
		return slot
	}
	return slot + remoteShardCount
}

// readRecord returns the record's bytes, in buffer.
func (library *library) readRecord(location record, buffer []byte) ([]byte, error) {
	data := buffer[:location.sizeBytes]
	_, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, library.descriptor,
		uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), uintptr(location.offset), 0, 0)
	if errno != 0 {
		return nil, fmt.Errorf("read record=%+v: %w", location, errno)
	}
	if checksum := crc32.Checksum(data, checksumTable); checksum != location.checksum {
		return nil, fmt.Errorf("read record=%+v: actualChecksum=%d", location, checksum)
	}
	return data, nil
}

// decodeStripe computes the missing data shards of stripe, which has each received shard at its getShardIndex.
func (library *library) decodeStripe(stripe []byte, shardBytes int) error {
	for index := range dataShardCount + remoteShardCount {
		library.shards[index] = stripe[index*shardBytes:][:shardBytes]
		if index >= localShardCount && index < dataShardCount {
			library.shards[index] = library.shards[index][:0]
		}
	}
	return library.codec.ReconstructData(library.shards[:])
}

func (library *library) verifyContent(videoIndex int, content []byte) error {
	if videoid.ComputeDigest(content) != library.videos[videoIndex].digest {
		return fmt.Errorf("videoIndex=%d: %w", videoIndex, videoid.ErrDigestMismatch)
	}
	return nil
}

func checkRecord(data []byte) { crc32.Checksum(data, checksumTable) }
