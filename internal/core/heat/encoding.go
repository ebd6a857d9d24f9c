package heat

import (
	"encoding/binary"
	"fmt"
	"math"
)

// A table is encoded as a sequence of little-endian records, with no header.
// The container supplies the version and the checksum.
//
//	key        uint64
//	idle time  float32  half-lives from the last view to the time of encoding
//	counts     float32  one per scale, as of the last view
const recordBytes = 8 + 4 + 4*ScaleCount

// AppendEntries appends the entries that have not expired at now to data, without those on probation.
func (t *Table) AppendEntries(data []byte, now Time) []byte {
	for _, stored := range t.entries {
		data = stored.appendRecord(data, now)
	}
	return data
}

// AppendEntry is AppendEntries for one key, which may be on probation.
func (t *Table) AppendEntry(data []byte, key uint64, now Time) []byte {
	if stored := t.findEntry(key); stored != nil {
		return stored.appendRecord(data, now)
	}
	return data
}

func (e *entry) appendRecord(data []byte, now Time) []byte {
	if e.isExpired(now) {
		return data
	}
	idleTime := max(0, now-e.updatedAt)
	data = binary.LittleEndian.AppendUint64(data, e.key)
	data = binary.LittleEndian.AppendUint32(data, math.Float32bits(float32(idleTime)))
	for _, count := range e.counts {
		data = binary.LittleEndian.AppendUint32(data, math.Float32bits(count))
	}
	return data
}

// RestoreEntries inserts the entries that AppendEntries encoded at encodedAt.
// A key that the table already has gets the hotter of its two entries. On error the table is unchanged.
func (t *Table) RestoreEntries(data []byte, encodedAt Time) error {
	if len(data)%recordBytes != 0 {
		return fmt.Errorf("decode heat entries: length=%d is not a multiple of %d", len(data), recordBytes)
	}
	decoded := make([]entry, len(data)/recordBytes)
	for index := range decoded {
		record := data[index*recordBytes:]
		var fields [1 + ScaleCount]float32
		for field := range fields {
			value := math.Float32frombits(binary.LittleEndian.Uint32(record[8+4*field:]))
			if !(value >= 0 && value <= math.MaxFloat32) {
				return fmt.Errorf("decode heat entries: index=%d field=%d value=%g is negative or not finite", index, field, value)
			}
			fields[field] = value
		}
		decoded[index] = entry{
			key:       binary.LittleEndian.Uint64(record),
			updatedAt: encodedAt - float64(fields[0]),
			counts:    [ScaleCount]float32(fields[1:]),
		}
	}
	for _, restored := range decoded {
		if stored := t.findEntry(restored.key); stored == nil {
			t.insertEntry(restored, encodedAt)
		} else if restored.getEvictionScore(encodedAt) > stored.getEvictionScore(encodedAt) {
			stored.updatedAt = restored.updatedAt
			stored.counts = restored.counts
		}
	}
	return nil
}
