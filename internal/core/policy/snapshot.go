package policy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"time"

	"github.com/coralreel/coralreel/internal/core/heat"
)

// A snapshot is little-endian:
//
//	snapshotHeader  49 bytes
//	snapshotPin     16 bytes each, PinCount times; only releases up to 0.4.0 write any
//	heat entries    see package heat
//	checksum        uint32, CRC-32C of everything before it
const snapshotVersion = 1

type snapshotHeader struct {
	Version         uint8
	UnixMillis      int64 // time of the latest reads or pressure
	HalfLife        time.Duration
	ObservedTime    float64 // half-lives over which the counts accumulated
	PriceFactor     float64
	MeanSizeBytes   float64
	SizeSampleCount uint32
	PinCount        uint32
}

type snapshotPin struct {
	Key             uint64
	UntilUnixMillis int64
}

// SnapshotInfo is the part of a snapshot that the engine does not keep.
type SnapshotInfo struct {
	TakenAt time.Time
	Pins    map[uint64]time.Time // The end of each pin, by Video.Key.
}

// ErrInvalidSnapshot is wrapped by every error of RestoreSnapshot.
var ErrInvalidSnapshot = errors.New("invalid heat snapshot")

// EncodeSnapshot returns the heat and the pressure of the engine.
func (e *Engine) EncodeSnapshot() []byte {
	now := e.convertTime(e.latestTime)
	data := appendFixedSize(nil, snapshotHeader{
		Version:         snapshotVersion,
		UnixMillis:      e.latestTime.UnixMilli(),
		HalfLife:        e.config.HalfLife,
		ObservedTime:    max(0, now-e.observedSince),
		PriceFactor:     e.pressure.priceFactor,
		MeanSizeBytes:   e.meanSize.bytes,
		SizeSampleCount: e.meanSize.sampleCount,
	})
	data = e.table.AppendEntries(data, now)
	return binary.LittleEndian.AppendUint32(data, computeChecksum(data))
}

// RestoreSnapshot loads the result of EncodeSnapshot into a new engine. On
// error the engine is unchanged, and remains usable.
//
// Heat resumes where the snapshot ended: reads during the downtime were not
// observed, so decaying over it would understate demand and release popular
// videos. No heat is restored from a snapshot that is older than
// heat.ExpiryTime or has another half-life.
func (e *Engine) RestoreSnapshot(data []byte, now time.Time) (SnapshotInfo, error) {
	header, pins, entries, err := decodeSnapshot(data)
	if err != nil {
		return SnapshotInfo{}, fmt.Errorf("%w: %w", ErrInvalidSnapshot, err)
	}
	if header.HalfLife == e.config.HalfLife && e.countHalfLives(time.UnixMilli(header.UnixMillis), now) < heat.ExpiryTime {
		if err := e.table.RestoreEntries(entries, e.convertTime(now)); err != nil {
			return SnapshotInfo{}, fmt.Errorf("%w: %w", ErrInvalidSnapshot, err)
		}
		e.observedSince = e.convertTime(now) - header.ObservedTime
		e.pressure.priceFactor = header.PriceFactor
		e.meanSize = meanSize{bytes: header.MeanSizeBytes, sampleCount: header.SizeSampleCount}
	}
	info := SnapshotInfo{TakenAt: time.UnixMilli(header.UnixMillis), Pins: make(map[uint64]time.Time, len(pins))}
	for _, pin := range pins {
		info.Pins[pin.Key] = time.UnixMilli(pin.UntilUnixMillis)
	}
	return info, nil
}

func decodeSnapshot(data []byte) (header snapshotHeader, pins []snapshotPin, entries []byte, err error) {
	headerBytes := binary.Size(header)
	if len(data) < headerBytes+crc32.Size {
		return header, nil, nil, fmt.Errorf("length=%d is below the minimum of %d", len(data), headerBytes+crc32.Size)
	}
	body, trailer := data[:len(data)-crc32.Size], data[len(data)-crc32.Size:]
	if expected, actual := binary.LittleEndian.Uint32(trailer), computeChecksum(body); expected != actual {
		return header, nil, nil, fmt.Errorf("expectedChecksum=%08x actualChecksum=%08x", expected, actual)
	}
	if _, err := binary.Decode(body, binary.LittleEndian, &header); err != nil {
		return header, nil, nil, fmt.Errorf("decode header: %w", err)
	}
	if err := header.validateFields(); err != nil {
		return header, nil, nil, err
	}
	if int(header.PinCount)*binary.Size(snapshotPin{}) > len(body)-headerBytes {
		return header, nil, nil, fmt.Errorf("pinCount=%d exceeds length=%d", header.PinCount, len(data))
	}
	pins = make([]snapshotPin, header.PinCount)
	pinBytes, err := binary.Decode(body[headerBytes:], binary.LittleEndian, pins)
	if err != nil {
		return header, nil, nil, fmt.Errorf("decode pins: pinCount=%d: %w", header.PinCount, err)
	}
	return header, pins, body[headerBytes+pinBytes:], nil
}

func (h snapshotHeader) validateFields() error {
	if h.Version != snapshotVersion {
		return fmt.Errorf("version=%d, expected %d", h.Version, snapshotVersion)
	}
	isValid := h.ObservedTime >= 0 && h.ObservedTime <= math.MaxFloat64 &&
		h.PriceFactor >= 1 && h.PriceFactor <= maxPriceFactor &&
		h.MeanSizeBytes >= 0 && h.MeanSizeBytes <= math.MaxInt64 &&
		h.SizeSampleCount <= meanSizeSampleCount
	if !isValid {
		return fmt.Errorf("a header field is out of range: %+v", h)
	}
	return nil
}

func appendFixedSize(data []byte, value any) []byte {
	data, err := binary.Append(data, binary.LittleEndian, value)
	if err != nil {
		panic(fmt.Sprintf("encode snapshot: type %T has no fixed size: %v", value, err))
	}
	return data
}

func computeChecksum(data []byte) uint32 {
	return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
}
