package loadgen

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// A section is the role of a video. It occupies the top byte of the video index.
const (
	sectionHot     uint64 = iota << 56 // the initial hot set
	sectionReserve                     // cold until the hot set drifts onto it or it goes viral
	sectionCold                        // read uniformly
	sectionUpload                      // uploaded during a run; never in a library
)

// Library file format, version 1, integers little-endian:
//
//	size
//	   8  magic "CRBENCH1"
//	   8  seed
//	   1  size class
//	  86  per video: index (8) and ID (78)
//	   4  CRC-32 (IEEE) of all earlier bytes
const (
	libraryMagic       = "CRBENCH1"
	libraryHeaderBytes = len(libraryMagic) + 8 + 1
	libraryEntryBytes  = 8 + videoid.EncodedBytes
)

// Video pairs the index that determines a video's bytes with the ID that the cluster gave it.
type Video struct {
	Index uint64
	ID    videoid.ID
}

// Library lists uploaded videos. Instances of one run need the same hot and reserve videos; each may
// hold a different part of the cold videos.
type Library struct {
	Seed   uint64
	Size   SizeClass
	Videos []Video // strictly ascending by Index
}

// LibraryShape is the number of videos in each section.
type LibraryShape struct {
	HotCount     int `json:"hot_videos"`
	ReserveCount int `json:"reserve_videos"`
	ColdCount    int `json:"cold_videos"`
}

// Shard is one of Count equal parts of a job.
type Shard struct {
	Index int `json:"index"`
	Count int `json:"count"`
}

// ParseShard parses "INDEX/COUNT", with INDEX from 0.
func ParseShard(text string) (Shard, error) {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.Atoi(strings.TrimSpace(indexText))
	count, countErr := strconv.Atoi(strings.TrimSpace(countText))
	if indexErr != nil || countErr != nil || index < 0 || index >= count {
		return Shard{}, fmt.Errorf("invalid shard=%q: expected INDEX/COUNT with 0 <= INDEX < COUNT", text)
	}
	return Shard{index, count}, nil
}

func (shard Shard) hasOrdinal(ordinal int) bool { return ordinal%shard.Count == shard.Index }

// NewLibrary returns one shard of a library whose videos have no IDs yet.
func NewLibrary(seed uint64, size SizeClass, shape LibraryShape, shard Shard) *Library {
	library := &Library{Seed: seed, Size: size}
	appendSection := func(section uint64, videoCount int) {
		for ordinal := shard.Index; ordinal < videoCount; ordinal += shard.Count {
			library.Videos = append(library.Videos, Video{Index: section | uint64(ordinal)})
		}
	}
	appendSection(sectionHot, shape.HotCount)
	appendSection(sectionReserve, shape.ReserveCount)
	appendSection(sectionCold, shape.ColdCount)
	return library
}

// GetShape counts the videos of each section.
func (library *Library) GetShape() LibraryShape {
	return LibraryShape{len(library.getSection(sectionHot)), len(library.getSection(sectionReserve)), len(library.getSection(sectionCold))}
}

func (library *Library) getSection(section uint64) []Video {
	findStart := func(index uint64) int {
		return sort.Search(len(library.Videos), func(position int) bool { return library.Videos[position].Index >= index })
	}
	return library.Videos[findStart(section):findStart(section+1<<56)]
}

// Save writes the library to path, replacing it atomically. The file is private, because an ID is
// the credential for reading its video.
func (library *Library) Save(path string) error {
	temporaryPath := path + ".partial"
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return fmt.Errorf("save library: %w", err)
	}
	if err := errors.Join(library.encode(file), file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("save library: path=%q: %w", path, err)
	}
	return os.Rename(temporaryPath, path)
}

func (library *Library) encode(destination io.Writer) error {
	checksum := crc32.NewIEEE()
	writer := bufio.NewWriter(io.MultiWriter(destination, checksum))
	record := append(binary.LittleEndian.AppendUint64([]byte(libraryMagic), library.Seed), byte(library.Size))
	_, _ = writer.Write(record) // Flush reports the first error
	for _, video := range library.Videos {
		record = append(binary.LittleEndian.AppendUint64(record[:0], video.Index), video.ID[:]...)
		_, _ = writer.Write(record)
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	return binary.Write(destination, binary.LittleEndian, checksum.Sum32())
}

// LoadLibrary reads and combines one or more files that share a seed and a size class.
func LoadLibrary(paths ...string) (*Library, error) {
	var combined *Library
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("load library: %w", err)
		}
		part, err := decodeLibrary(data)
		switch {
		case err != nil:
			return nil, fmt.Errorf("load library: path=%q: %w", path, err)
		case combined == nil:
			combined = part
		case part.Seed != combined.Seed || part.Size != combined.Size:
			return nil, fmt.Errorf("load library: path=%q has seed=%d size=%s, but path=%q has seed=%d size=%s",
				path, part.Seed, part.Size, paths[0], combined.Seed, combined.Size)
		default:
			combined.Videos = append(combined.Videos, part.Videos...)
		}
	}
	if combined == nil {
		return nil, errors.New("load library: no path")
	}
	slices.SortStableFunc(combined.Videos, func(left, right Video) int { return cmp.Compare(left.Index, right.Index) })
	combined.Videos = slices.CompactFunc(combined.Videos, func(left, right Video) bool { return left.Index == right.Index })
	return combined, nil
}

func decodeLibrary(data []byte) (*Library, error) {
	if len(data) < libraryHeaderBytes+crc32.Size || string(data[:len(libraryMagic)]) != libraryMagic {
		return nil, errors.New("not a library file: `coralreel bench prepare` writes one")
	}
	body := data[:len(data)-crc32.Size]
	expectedChecksum, actualChecksum := binary.LittleEndian.Uint32(data[len(body):]), crc32.ChecksumIEEE(body)
	entries := body[libraryHeaderBytes:]
	if expectedChecksum != actualChecksum || len(entries)%libraryEntryBytes != 0 {
		return nil, fmt.Errorf("truncated or corrupt: sizeBytes=%d expectedChecksum=%08x actualChecksum=%08x", len(data), expectedChecksum, actualChecksum)
	}
	library := &Library{
		Seed:   binary.LittleEndian.Uint64(body[len(libraryMagic):]),
		Size:   SizeClass(body[libraryHeaderBytes-1]),
		Videos: make([]Video, 0, len(entries)/libraryEntryBytes),
	}
	for entry := range slices.Chunk(entries, libraryEntryBytes) {
		library.Videos = append(library.Videos, Video{binary.LittleEndian.Uint64(entry), videoid.ID(entry[8:])})
	}
	return library, nil
}
