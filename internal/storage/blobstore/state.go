package blobstore

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
)

const (
	stateFileName = "STATE"
	// maxTotalValueBytes bounds the names and values together; every SetValue rewrites all of them.
	maxTotalValueBytes = 1 << 20
)

// stateDocument is stored on every healthy volume. Equal copies on exactly MemberCount volumes prove that
// those volumes have served together since Token was generated: none was lost, and none has returned.
type stateDocument struct {
	Token       string            `json:"token"`
	MemberCount int               `json:"member_count"`
	Sequence    uint64            `json:"sequence"`
	Values      map[string][]byte `json:"values,omitempty"`
}

// nodeState holds the values of GetValue and SetValue, and detects changes in the set of volumes.
type nodeState struct {
	mutex       sync.Mutex // held while the files are written
	memberCount atomic.Int64
	document    atomic.Pointer[stateDocument]
}

// loadDocument reports whether the healthy volumes are those that last wrote the state.
func (state *nodeState) loadDocument(set *volumeSet) (isIntact bool) {
	healthy := set.listHealthy()
	var newest *stateDocument
	oldestSequence := ^uint64(0)
	for _, volume := range healthy {
		document := &stateDocument{}
		if volume.readDocument(stateFileName, document) != nil || document.MemberCount != len(healthy) ||
			(newest != nil && document.Token != newest.Token) {
			return false
		}
		if newest == nil || document.Sequence > newest.Sequence {
			newest = document
		}
		oldestSequence = min(oldestSequence, document.Sequence)
	}
	state.document.Store(newest)
	state.memberCount.Store(int64(len(healthy)))
	// A crash within SetValue leaves the volumes' Sequence values at most 1 apart. A greater difference means that
	// a volume was restored from an old copy.
	return newest.Sequence-oldestSequence <= 1
}

func (state *nodeState) isMembershipCurrent(set *volumeSet) bool {
	return state.memberCount.Load() == int64(set.countHealthy())
}

// recordMembership clears the values if a volume has failed since they were written.
func (state *nodeState) recordMembership(set *volumeSet) error {
	if state.isMembershipCurrent(set) {
		return nil
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.isMembershipCurrent(set) {
		return nil
	}
	return state.resetValuesLocked(set)
}

// resetValues durably clears the values and generates a new token.
func (state *nodeState) resetValues(set *volumeSet) error {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return state.resetValuesLocked(set)
}

func (state *nodeState) resetValuesLocked(set *volumeSet) error {
	healthy := set.listHealthy()
	document := &stateDocument{Token: rand.Text(), MemberCount: len(healthy)}
	state.document.Store(document)
	if err := writeCopies(healthy, func(volume *volume) error {
		err := volume.handleError(volume.writeDocument(stateFileName, document))
		if errors.Is(err, ErrFull) { // A missing copy invalidates the state too, and needs no space.
			err = errors.Join(volume.removeFile(stateFileName), volume.syncEntries())
		}
		return volume.ignoreFailure(err)
	}); err != nil {
		return fmt.Errorf("reset node state: %w", err)
	}
	state.memberCount.Store(int64(len(healthy)))
	return nil
}

func (state *nodeState) setValue(set *volumeSet, name string, value []byte) error {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	document := *state.document.Load()
	values := map[string][]byte{}
	maps.Copy(values, document.Values)
	if values[name] = slices.Clone(value); len(value) == 0 {
		delete(values, name)
	}
	totalBytes := 0
	for name, value := range values {
		totalBytes += len(name) + len(value)
	}
	if totalBytes > maxTotalValueBytes || !utf8.ValidString(name) {
		return fmt.Errorf("%w: the name must be UTF-8, and totalBytes=%d at most %d", ErrInvalid, totalBytes, maxTotalValueBytes)
	}
	document.Values, document.Sequence = values, document.Sequence+1
	if err := writeCopies(set.listHealthy(), func(volume *volume) error { return volume.handleError(volume.writeDocument(stateFileName, &document)) }); err != nil {
		return err
	}
	state.document.Store(&document)
	return nil
}

// writeCopies runs write for each volume, and needs at least one that is not stalled. A stalled volume gets
// the last write once it recovers. Until then loadDocument ignores its copy, or finds the state not intact.
func writeCopies(volumes []*volume, write func(*volume) error) (stallErr error) {
	isWritten := false
	for _, volume := range volumes {
		var err error
		done := volume.stateWriter.Submit(func() { err = write(volume) })
		if stallErr = diskmonitor.WaitUnlessStalled(done, volume.checkWritable); stallErr != nil {
			continue
		}
		if err != nil {
			return err
		}
		isWritten = true
	}
	if isWritten {
		return nil
	}
	return stallErr
}

// GetValue implements Store.
func (store *DiskStore) GetValue(name string) ([]byte, error) {
	set, err := store.getVolumes()
	if err != nil || !store.state.isMembershipCurrent(set) {
		return nil, err
	}
	return slices.Clone(store.state.document.Load().Values[name]), nil
}

// SetValue implements Store.
func (store *DiskStore) SetValue(name string, value []byte) error {
	err := store.mutateVideos(nil, func(mutation *mutation) error {
		if mutation.countHealthy() == 0 {
			return errNoVolume
		}
		return store.state.setValue(mutation.volumeSet, name, value)
	})
	if err != nil {
		return fmt.Errorf("set value: name=%q: %w", name, err)
	}
	return nil
}
