package mapstore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// A recovery first reserves its generation on a majority of the nodes, which then install no map of a lower one.
// So its base stays the newest map that a majority can have, however late its founder publishes it, and of two
// recoveries the later one has the higher generation.

const (
	reservationFileName = "recovery.json"
	reservationVersion  = 1
	reservationTimeout  = 3 * time.Second
)

// storedReservation is the content of reservationFileName.
type storedReservation struct {
	Version    int    `json:"version"`
	Generation uint64 `json:"generation"`
}

// GetReservedGeneration returns the generation below which no map is installed.
func (s *Store) GetReservedGeneration() uint64 { return s.reservedGeneration.Load() }

// ReserveGeneration serves protocol.MethodReserveGeneration. It grants each generation once.
func (s *Store) ReserveGeneration(request protocol.Reservation) (protocol.MapState, error) {
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	state := s.GetState()
	if highest := state.GetHighestGeneration(); request.Generation <= highest {
		return state, fmt.Errorf("reserve generation=%d: another recovery has generation=%d", request.Generation, highest)
	}
	if state.Epoch > request.BaseEpoch {
		return state, fmt.Errorf("reserve generation=%d: epoch=%d is newer than baseEpoch=%d", request.Generation, state.Epoch, request.BaseEpoch)
	}
	if err := s.persistReservation(request.Generation); err != nil {
		return state, fmt.Errorf("reserve generation=%d: %w", request.Generation, err)
	}
	s.reservedGeneration.Store(request.Generation)
	return s.GetState(), nil
}

// FetchRecoveryBase is CatchUp for the node that plans a recovery. It disregards the reservation of a failed one,
// which a majority may never have granted.
func (s *Store) FetchRecoveryBase(ctx context.Context, caller rpc.Caller, peer string, epoch clustermap.Epoch) error {
	current := s.GetMap()
	if epoch <= current.Epoch {
		return nil
	}
	update, err := requestUpdate(ctx, caller, peer, 0)
	if err != nil {
		return fmt.Errorf("fetch map: peer=%s epoch=%d: %w", peer, epoch, err)
	}
	next, err := applyUpdate(current, update)
	if err != nil {
		return err
	}
	return s.installMap(next, true)
}

// persistReservation needs installMutex. It returns at the first durable copy, so a stalled disk delays it only if all do.
func (s *Store) persistReservation(generation uint64) error {
	s.updateWriters()
	encoded, err := json.Marshal(storedReservation{reservationVersion, generation})
	if err != nil {
		return err
	}
	results := make(chan error, len(s.writers))
	for directory, writer := range s.writers {
		go func() {
			// A stalled write must not replace the file of a later reservation.
			if !writer.reservationMutex.TryLock() {
				results <- fmt.Errorf("an earlier write is still in progress: directory=%q", directory)
				return
			}
			err := writeFile(s.options.FileSystem, directory, reservationFileName, encoded)
			writer.reservationMutex.Unlock()
			results <- err
		}()
	}
	timeout := time.After(reservationTimeout)
	var failures []error
	for range s.writers {
		select {
		case err := <-results:
			if err == nil {
				return nil
			}
			failures = append(failures, err)
		case <-timeout:
			return fmt.Errorf("no disk has answered within timeout=%s", reservationTimeout)
		}
	}
	return errors.Join(failures...)
}

// loadReservation returns the highest generation that one of directories records.
func loadReservation(options Options, directories []string) (generation uint64) {
	for _, directory := range directories {
		var stored storedReservation
		file, err := options.FileSystem.Open(filepath.Join(directory, reservationFileName))
		if err == nil {
			err = errors.Join(json.NewDecoder(file).Decode(&stored), file.Close())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			options.Logger.Warn("ignoring an unreadable reservation of a generation", "directory", directory, "error", err)
		}
		generation = max(generation, stored.Generation)
	}
	return generation
}
