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
	// maxPreviousTokenCount bounds stateDocument.PreviousTokens. A volume that returns later than that clears the values.
	maxPreviousTokenCount = 64
)

// stateDocument is stored on every member: the volumes that serve together. Equal copies on exactly MemberCount
// volumes prove that none of the members has been lost since Token was generated.
type stateDocument struct {
	Token       string            `json:"token"`
	MemberCount int               `json:"member_count"`
	Sequence    uint64            `json:"sequence"`
	Values      map[string][]byte `json:"values,omitempty"`
	// PreviousTokens are those that the volumes which left may still have, oldest first.
	PreviousTokens []string `json:"previous_tokens,omitempty"`
}

// nodeState holds the values of GetValue and SetValue. They describe the members, so they vanish when a member's
// records are lost, and neither while a former member stays away nor when it returns.
type nodeState struct {
	mutex    sync.Mutex // held while the files are written
	members  atomic.Pointer[[]*volume]
	document atomic.Pointer[stateDocument]
}

// loadDocument finds the members among volumes. If one is missing, there are neither members nor values.
func (state *nodeState) loadDocument(volumes []*volume) {
	documents := map[*volume]*stateDocument{}
	for _, volume := range volumes {
		if volume.storedState != nil {
			documents[volume] = volume.storedState
		}
	}
	var tokens []string
	for _, document := range documents {
		if newest, members := findMembers(documents, document.Token); newest != nil {
			state.document.Store(newest)
			state.members.Store(&members)
			return
		}
		for _, token := range append(document.PreviousTokens, document.Token) {
			if !slices.Contains(tokens, token) {
				tokens = append(tokens, token)
			}
		}
	}
	state.document.Store(&stateDocument{PreviousTokens: tokens})
	state.members.Store(new([]*volume))
}

// findMembers returns the volumes that have token and their newest document. It returns nil unless they are
// complete, and every other document is known to be older.
func findMembers(documents map[*volume]*stateDocument, token string) (newest *stateDocument, members []*volume) {
	for volume, document := range documents {
		if document.Token == token {
			if members = append(members, volume); newest == nil || document.Sequence > newest.Sequence {
				newest = document
			}
		}
	}
	for _, document := range documents {
		// A crash within SetValue leaves the members' Sequence values at most 1 apart. A greater difference means that
		// a volume was restored from an old copy.
		isCurrent := document.Token == token && document.MemberCount == len(members) && newest.Sequence-document.Sequence <= 1
		if !isCurrent && !slices.Contains(newest.PreviousTokens, document.Token) {
			return nil, nil
		}
	}
	return newest, members
}

func (state *nodeState) isMember(volume *volume) bool {
	return slices.Contains(*state.members.Load(), volume)
}

// hasLostRecords reports whether a member with records has failed since the document was written.
func (state *nodeState) hasLostRecords() bool {
	return slices.ContainsFunc(*state.members.Load(), func(member *volume) bool { return !member.isHealthy() && member.hasRecords() })
}

func (state *nodeState) isMembershipCurrent(set *volumeSet) bool {
	members := *state.members.Load()
	return len(members) == set.countHealthy() && !slices.ContainsFunc(members, func(member *volume) bool { return !member.isHealthy() })
}

// recordMembership makes the healthy volumes of set the members. Those that join must have been reconciled.
func (state *nodeState) recordMembership(set *volumeSet) error {
	if state.isMembershipCurrent(set) {
		return nil
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return state.recordMembershipLocked(set)
}

func (state *nodeState) recordMembershipLocked(set *volumeSet) (err error) {
	for err == nil && !state.isMembershipCurrent(set) { // Each repetition has one healthy volume fewer.
		healthy, values := set.listHealthy(), map[string][]byte{}
		if !state.hasLostRecords() {
			maps.Copy(values, state.document.Load().Values)
		}
		if len(values) > 0 && slices.ContainsFunc(healthy, func(volume *volume) bool { return !state.isMember(volume) && volume.hasRecords() }) {
			values[ReturnedValueName] = []byte{1}
		}
		err = state.replaceDocument(healthy, values)
	}
	return err
}

// resetValues durably clears the values.
func (state *nodeState) resetValues() error {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return state.replaceDocument((&volumeSet{volumes: *state.members.Load()}).listHealthy(), nil)
}

// replaceDocument writes a document with a new token to members.
func (state *nodeState) replaceDocument(members []*volume, values map[string][]byte) error {
	previous := state.document.Load()
	previousTokens := previous.PreviousTokens[max(0, len(previous.PreviousTokens)+1-maxPreviousTokenCount):]
	document := &stateDocument{Token: rand.Text(), MemberCount: len(members), Values: values, PreviousTokens: previousTokens}
	if previous.Token != "" {
		document.PreviousTokens = append(slices.Clip(previousTokens), previous.Token)
	}
	state.document.Store(document)
	if err := writeCopies(members, func(volume *volume) error {
		err := volume.writeState(document)
		if errors.Is(err, ErrFull) { // A missing copy invalidates the state, and needs no space.
			err = errors.Join(volume.removeFile(stateFileName), volume.syncEntries())
		}
		return volume.ignoreFailure(err)
	}); err != nil {
		return fmt.Errorf("replace node state: %w", err)
	}
	state.members.Store(&members)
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
	if err := writeCopies(set.listHealthy(), func(volume *volume) error { return volume.writeState(&document) }); err != nil {
		return err
	}
	state.document.Store(&document)
	return nil
}

func (volume *volume) writeState(document *stateDocument) error {
	return volume.handleError(volume.runInterruptibly(func() error { return volume.writeDocument(stateFileName, document) }))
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
	if _, err := store.getVolumes(); err != nil || store.state.hasLostRecords() {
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
