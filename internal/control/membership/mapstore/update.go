package mapstore

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// An update is the reply to protocol.MethodFetchMap:
//
//	updateComplete (1 byte), then clustermap.Map.Encode
//	updateDeltas (1 byte), then zero or more of: length (uvarint), clustermap.EncodeDelta
//
// Maps and deltas carry their own checksums.
const (
	updateComplete byte = 1
	updateDeltas   byte = 2
)

// maxDeltaCount bounds the history. A peer that is further behind receives the complete map.
const maxDeltaCount = 16

// history is the encoded map at epoch, and the chain of deltas that led to it.
// The deltas together are never larger than the map.
type history struct {
	epoch      clustermap.Epoch
	encodedMap []byte
	deltas     []delta
}

type delta struct {
	baseEpoch clustermap.Epoch
	data      []byte
}

func (s *Store) recordHistory(previous, next *clustermap.Map, encodedMap []byte) {
	var deltas []delta
	// A new generation may not descend from previous, so it is always sent complete.
	if previous.Epoch.GetGeneration() == next.Epoch.GetGeneration() {
		deltas = append(deltas, s.getHistory().deltas...)
		deltas = append(deltas, delta{baseEpoch: previous.Epoch, data: clustermap.EncodeDelta(previous, next)})
	}
	totalBytes := 0
	for _, entry := range deltas {
		totalBytes += len(entry.data)
	}
	for len(deltas) > maxDeltaCount || totalBytes > len(encodedMap) {
		totalBytes -= len(deltas[0].data)
		deltas = deltas[1:]
	}
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	s.history = history{epoch: next.Epoch, encodedMap: encodedMap, deltas: deltas}
}

func (s *Store) getHistory() history {
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	return s.history
}

// EncodeUpdate returns the update for a peer whose map is at baseEpoch.
func (s *Store) EncodeUpdate(baseEpoch clustermap.Epoch) []byte {
	known := s.getHistory()
	if baseEpoch >= known.epoch {
		return []byte{updateDeltas}
	}
	for first, entry := range known.deltas {
		if entry.baseEpoch != baseEpoch {
			continue
		}
		update := []byte{updateDeltas}
		for _, entry := range known.deltas[first:] {
			update = append(binary.AppendUvarint(update, uint64(len(entry.data))), entry.data...)
		}
		return update
	}
	return append([]byte{updateComplete}, known.encodedMap...)
}

// applyUpdate returns the map that results from update to base.
func applyUpdate(base *clustermap.Map, update []byte) (*clustermap.Map, error) {
	if len(update) == 0 {
		return nil, errors.New("decode map update: empty message")
	}
	kind, rest := update[0], update[1:]
	if kind == updateComplete {
		return clustermap.Decode(rest)
	}
	if kind != updateDeltas {
		return nil, fmt.Errorf("decode map update: unknown kind=%d", kind)
	}
	for len(rest) > 0 {
		length, prefixBytes := binary.Uvarint(rest)
		if prefixBytes <= 0 || length > uint64(len(rest)-prefixBytes) {
			return nil, fmt.Errorf("decode map update: deltaBytes=%d exceeds remainingBytes=%d", length, len(rest))
		}
		rest = rest[prefixBytes:]
		next, err := base.ApplyDelta(rest[:length])
		if err != nil {
			return nil, err
		}
		base, rest = next, rest[length:]
	}
	return base, nil
}
