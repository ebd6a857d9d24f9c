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
	// awaited is the document that awaitedCount late members must have for IncompleteValueName to be removed.
	awaited      *stateDocument
	awaitedCount int
}

// loadDocument finds the members among volumes, and reports whether there are any. If more of them are missing than the
// lateCount volumes that are still opening, there are neither members nor values.
func (state *nodeState) loadDocument(volumes []*volume, lateCount int) (hasMembers bool) {
	documents := map[*volume]*stateDocument{}
	for _, volume := range volumes {
		if volume.storedState != nil {
			documents[volume] = volume.storedState
		}
	}
	var tokens []string
	for _, document := range documents {
		if newest, members := findMembers(documents, document.Token, lateCount); newest != nil {
			state.document.Store(newest)
			state.members.Store(&members)
			if state.awaitedCount = newest.MemberCount - len(members); state.awaitedCount > 0 && newest.Values[IncompleteValueName] == nil {
				state.awaited, newest.Values = newest, cloneValues(newest.Values)
				newest.Values[IncompleteValueName] = []byte{1}
			}
			return true
		}
		for _, token := range append(document.PreviousTokens, document.Token) {
			if !slices.Contains(tokens, token) {
				tokens = append(tokens, token)
			}
		}
	}
	state.document.Store(&stateDocument{PreviousTokens: tokens})
	state.members.Store(new([]*volume))
	return false
}

func cloneValues(values map[string][]byte) map[string][]byte { return maps.Collect(maps.All(values)) }

// isCopyOf reports whether both documents stem from the last SetValue. A crash within it leaves their Sequence values 1
// apart. A greater difference means that a volume was stalled, or restored from an old copy.
func (document *stateDocument) isCopyOf(other *stateDocument) bool {
	return document != nil && other != nil && document.Token == other.Token &&
		max(document.Sequence, other.Sequence)-min(document.Sequence, other.Sequence) <= 1
}

// findMembers returns the volumes that have token and their newest document. It returns nil unless at most
// lateCount are missing, and every other document is known to be older.
func findMembers(documents map[*volume]*stateDocument, token string, lateCount int) (newest *stateDocument, members []*volume) {
	for volume, document := range documents {
		if document.Token == token {
			if members = append(members, volume); newest == nil || document.Sequence > newest.Sequence {
				newest = document
			}
		}
	}
	for _, document := range documents {
		if !document.isCopyOf(newest) && !slices.Contains(newest.PreviousTokens, document.Token) {
			return nil, nil
		}
	}
	if missingCount := newest.MemberCount - len(members); missingCount < 0 || missingCount > lateCount {
		return nil, nil
	}
	return newest, members
}

func (state *nodeState) isMember(volume *volume) bool {
	return slices.Contains(*state.members.Load(), volume)
}

// hasLostRecords reports whether a member with more than replicas has failed since the document was written.
func (state *nodeState) hasLostRecords() bool {
	return slices.ContainsFunc(*state.members.Load(), func(member *volume) bool { return !member.isHealthy() && !member.hasOnlyReplicas() })
}

func (state *nodeState) isMembershipCurrent(set *volumeSet) bool {
	members := *state.members.Load()
	return len(members) == set.countHealthy() && len(members) == state.document.Load().MemberCount &&
		!slices.ContainsFunc(members, func(member *volume) bool { return !member.isHealthy() })
}

// recordMembership makes the healthy volumes of the current set the members.
func (state *nodeState) recordMembership(current *atomic.Pointer[volumeSet]) error {
	if state.isMembershipCurrent(current.Load()) {
		return nil
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return state.recordMembershipLocked(current.Load(), func(map[string][]byte) {})
}

func (state *nodeState) recordMembershipLocked(set *volumeSet, updateValues func(map[string][]byte)) (err error) {
	for err == nil && !state.isMembershipCurrent(set) { // Each repetition has one healthy volume fewer.
		healthy, values := set.listHealthy(), cloneValues(state.document.Load().Values)
		if state.hasLostRecords() {
			clear(values)
		}
		updateValues(values)
		err = state.replaceDocument(healthy, values)
	}
	return err
}

// addMember records set, which a reconciled volume has joined, and calls publish to make it the current one.
func (state *nodeState) addMember(joined *opening, set *volumeSet, publish func() error) error {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	err := state.recordMembershipLocked(set, func(values map[string][]byte) {
		if joined.volume.hasRecords() {
			values[ReturnedValueName] = []byte{1}
		}
	})
	if err == nil {
		err = publish()
	}
	if volume := joined.volume; err == nil && state.isMember(volume) && volume.storedState.isCopyOf(state.awaited) &&
		!volume.isCopy && !joined.hasLostRecords {
		if state.awaitedCount--; state.awaitedCount == 0 {
			_ = state.setValueLocked(IncompleteValueName, nil) // After a failure, the caller removes it.
		}
	}
	return err
}

// resetValues durably clears the values.
func (state *nodeState) resetValues() error {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return state.replaceDocument(state.listHealthyMembers(), nil)
}

func (state *nodeState) listHealthyMembers() []*volume {
	return slices.DeleteFunc(slices.Clone(*state.members.Load()), func(member *volume) bool { return !member.isHealthy() })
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

func (state *nodeState) setValueLocked(name string, value []byte) error {
	document, members := *state.document.Load(), state.listHealthyMembers()
	if len(members) == 0 {
		return errNoVolume
	}
	values := cloneValues(document.Values)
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
	if err := writeCopies(members, func(volume *volume) error { return volume.writeState(&document) }); err != nil {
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
	err := store.mutateVideos(nil, func(*mutation) error {
		store.state.mutex.Lock()
		defer store.state.mutex.Unlock()
		return store.state.setValueLocked(name, value)
	})
	if err != nil {
		return fmt.Errorf("set value: name=%q: %w", name, err)
	}
	return nil
}
