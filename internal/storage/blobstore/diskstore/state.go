package diskstore

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"unicode/utf8"

	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

const (
	stateFileName = "STATE"
	// maxTotalValueBytes bounds the names and values together; every SetValue rewrites all of them. It holds the slots of
	// 65,536 groups, and its base64 fits maxDocumentBytes.
	maxTotalValueBytes = 11 << 20
)

// nodeState holds the values without their own file. Most describe the members, so they vanish when a member's
// records are lost (see DependsOnRecords), and neither while a former member stays away nor when it returns.
type nodeState struct {
	mutex    sync.Mutex // held while the files are written
	members  atomic.Pointer[[]*volume]
	document atomic.Pointer[stateDocument]
	// isTokenUnsaved is set from a change of the token until the files record it. No record is written meanwhile.
	isTokenUnsaved atomic.Bool
	copyMutex      sync.Mutex // guards the storedState of the members
}

// loadDocument finds the members among volumes, and reports whether there are any. If more of them are missing than the
// lateCount volumes that may still join, there are neither members nor dependent values.
func (state *nodeState) loadDocument(volumes []*volume, lateCount int) (hasMembers bool) {
	var documents []*stateDocument
	var tokens []string
	for _, volume := range volumes {
		if stored := volume.storedState; stored != nil {
			documents = append(documents, stored)
			tokens = append(tokens, slices.DeleteFunc(stored.listTokens(), func(token string) bool { return slices.Contains(tokens, token) })...)
		}
	}
	state.document.Store(&stateDocument{PreviousTokens: tokens})
	state.members.Store(new([]*volume))
	newest := findNewestDocument(documents)
	if newest == nil {
		return false
	}
	var members []*volume
	missing := newest.listMembers()
	for _, volume := range volumes {
		if index := newest.findEntry(missing, volume, volume.storedState.getVersion()); index >= 0 {
			members, missing = append(members, volume), slices.Delete(missing, index, index+1)
		}
	}
	document := newest.cloneDocument()
	if slices.ContainsFunc(volumes, func(volume *volume) bool { return volume.isCopy }) {
		document.Values[blobstore.CopiedValueName] = []byte{1}
	}
	if len(missing) > lateCount || len(members) == 0 {
		document.deleteDependentValues()
		state.document.Store(&stateDocument{PreviousTokens: tokens, Values: document.Values})
		return false
	}
	document.awaitMembers(missing)
	state.document.Store(document)
	state.members.Store(&members)
	state.isTokenUnsaved.Store(slices.ContainsFunc(members, func(member *volume) bool {
		return member.storedState != nil && member.storedState.Token != document.Token
	}))
	return true
}

func (state *nodeState) isMember(volume *volume) bool {
	return slices.Contains(*state.members.Load(), volume)
}

// hasLostRecords reports whether a member with more than replicas has failed since the document was written.
func (state *nodeState) hasLostRecords() bool {
	return slices.ContainsFunc(*state.members.Load(), func(member *volume) bool { return !member.isHealthy() && !member.hasOnlyReplicas() })
}

// hasLostVolume is HasLostRecords for records of any kind.
func (state *nodeState) hasLostVolume() bool {
	return slices.ContainsFunc(*state.members.Load(), func(member *volume) bool { return !member.isHealthy() && member.hasRecords() })
}

func (state *nodeState) isMembershipCurrent(set *volumeSet) bool {
	members := *state.members.Load()
	return len(members) == set.countHealthy() && len(members) == state.document.Load().MemberCount &&
		!slices.ContainsFunc(members, func(member *volume) bool { return !member.isHealthy() })
}

// recordMembership durably makes the healthy volumes of the current set the members.
func (state *nodeState) recordMembership(current *atomic.Pointer[volumeSet]) error {
	if state.isMembershipCurrent(current.Load()) && !state.isTokenUnsaved.Load() {
		return nil
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return state.recordMembershipLocked(current.Load())
}

func (state *nodeState) recordMembershipLocked(set *volumeSet) error {
	for { // Each repetition has one healthy volume fewer.
		if !state.isMembershipCurrent(set) {
			state.replaceToken(set.listHealthy(), state.cloneWithoutLosses())
		}
		if !state.isTokenUnsaved.Load() {
			return nil
		}
		if err := state.saveToken(); err != nil {
			return err
		}
	}
}

// cloneWithoutLosses returns the document without the values that the failure of a member has voided.
func (state *nodeState) cloneWithoutLosses() *stateDocument {
	document := state.document.Load().cloneDocument()
	if state.hasLostRecords() {
		document.deleteDependentValues()
	}
	if state.hasLostVolume() {
		document.Values[blobstore.LostVolumeValueName] = []byte{1}
	}
	return document
}

// ignoreFull lets a store without space for its state serve reads. Its next mutation saves the state, or fails.
func ignoreFull(err error) error {
	if errors.Is(err, blobstore.ErrFull) {
		return nil
	}
	return err
}

// addMember calls publish to make set, which a reconciled volume has joined, the current one, and records it.
func (state *nodeState) addMember(joined *opening, set *volumeSet, publish func() error) error {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if err := publish(); err != nil {
		return err
	}
	members, document := set.listHealthy(), state.cloneWithoutLosses()
	if slices.Contains(members, joined.volume) {
		document.recordJoin(joined, state.getStoredVersion(joined.volume))
	}
	state.replaceToken(members, document)
	_ = state.recordMembershipLocked(set) // The volume already serves. The next mutation repeats the write, and reports its error.
	return nil
}

// resetValues durably clears the values that depend on the records, and those of names.
func (state *nodeState) resetValues(names ...string) error {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	document := state.document.Load().cloneDocument()
	document.deleteDependentValues()
	for _, name := range names {
		delete(document.Values, name)
	}
	state.replaceToken(state.listHealthyMembers(), document)
	return state.saveToken()
}

func (state *nodeState) listHealthyMembers() []*volume {
	return slices.DeleteFunc(slices.Clone(*state.members.Load()), func(member *volume) bool { return !member.isHealthy() })
}

// replaceToken makes document, under a new token, that of members. It writes nothing.
func (state *nodeState) replaceToken(members []*volume, document *stateDocument) {
	if document.Token != "" {
		document.PreviousTokens = document.listTokens()
	}
	document.PreviousTokens = document.PreviousTokens[max(0, len(document.PreviousTokens)-maxPreviousTokenCount):]
	document.stateVersion, document.MemberCount = stateVersion{Token: rand.Text()}, len(members)
	state.isTokenUnsaved.Store(true)
	state.document.Store(document)
	state.members.Store(&members)
}

// saveToken writes the document, and removes the copies of the full members: one of them could otherwise pass for the
// newest, if only the members that it lists were present.
func (state *nodeState) saveToken() error {
	document := state.document.Load()
	full, err := state.writeCopies(document)
	if !document.hasClaims() {
		err = ignoreFull(err) // Without any copy there are no claims either.
	} else if err == nil && len(full) > 0 {
		for _, volume := range full {
			state.setStoredState(volume, nil)
		}
		full, err = state.writeCopies(document) // The other copies must allow the removal first.
	}
	for _, volume := range full {
		if err == nil {
			state.setStoredState(volume, nil)
			err = volume.ignoreFailure(errors.Join(volume.RemoveFile(stateFileName), volume.SyncEntries()))
		}
	}
	if err != nil {
		return fmt.Errorf("replace node state: %w", err)
	}
	state.isTokenUnsaved.Store(false)
	return nil
}

func (state *nodeState) setValueLocked(name string, value []byte) error {
	document := state.document.Load().cloneDocument()
	if document.Values[name] = slices.Clone(value); len(value) == 0 {
		delete(document.Values, name)
	}
	if name == blobstore.IncompleteValueName {
		document.Awaited = nil
	}
	totalBytes := 0
	for name, value := range document.Values {
		totalBytes += len(name) + len(value)
	}
	if totalBytes > maxTotalValueBytes || !utf8.ValidString(name) {
		return fmt.Errorf("%w: the name must be UTF-8, and totalBytes=%d at most %d", blobstore.ErrInvalid, totalBytes, maxTotalValueBytes)
	}
	if _, err := state.writeCopies(document); err != nil {
		return err
	}
	if len(state.listHealthyMembers()) == 0 || state.hasLostRecords() {
		return errNoVolume
	}
	return nil
}

func (state *nodeState) getStoredVersion(volume *volume) stateVersion {
	state.copyMutex.Lock()
	defer state.copyMutex.Unlock()
	return volume.storedState.getVersion()
}

func (state *nodeState) setStoredState(volume *volume, document *stateDocument) {
	state.copyMutex.Lock()
	defer state.copyMutex.Unlock()
	volume.storedState = document
}

// writeCopy returns nil if the volume fails.
func (state *nodeState) writeCopy(volume *volume, document *stateDocument) error {
	err := volume.runInterruptibly(func() error {
		// Values can wait, so they leave the last space of a disk to deletes. A new token precedes every delete.
		if !state.isTokenUnsaved.Load() && volume.hasSpaceOnlyForTombstones() {
			return syscall.ENOSPC
		}
		ownCopy := *document
		ownCopy.CheckpointEnd = volume.index.getCheckpointEnd()
		ownCopy.TailEnds = volume.index.listTailEnds()
		return volume.WriteDocument(stateFileName, &ownCopy)
	})
	if err == nil {
		state.setStoredState(volume, document)
	}
	return volume.ignoreFailure(err)
}

// writeCopies writes the values of next to the healthy members, and makes them current if one that is neither full nor stalled
// has them. It returns the full ones. A stalled one gets the last write once it recovers, and a full one the next that fits.
func (state *nodeState) writeCopies(next *stateDocument) (full []*volume, err error) {
	// A failed write may have reached a volume, so its Sequence is never reused.
	current, document := *state.document.Load(), *next
	current.Sequence++
	state.document.Store(&current)
	document.Sequence, document.Members = current.Sequence, nil
	for _, member := range *state.members.Load() {
		document.Members = append(document.Members, memberEntry{member.getID(), state.getStoredVersion(member)})
	}
	isWritten := false
	for _, volume := range state.listHealthyMembers() {
		var writeErr error
		done := volume.stateWriter.Submit(func() { writeErr = state.writeCopy(volume, &document) })
		switch stallErr := diskmonitor.WaitUnlessStalled(done, volume.checkWritable); {
		case stallErr != nil:
			err = stallErr
		case errors.Is(writeErr, blobstore.ErrFull):
			full, err = append(full, volume), writeErr
		case writeErr != nil:
			return nil, writeErr
		default:
			isWritten = isWritten || volume.isHealthy()
		}
	}
	if err != nil && !isWritten {
		return full, err
	}
	state.document.Store(&document)
	return full, nil
}

func (store *DiskStore) setStateValue(name string, value []byte) error {
	return store.mutateVideos(nil, func(*mutation) error {
		store.state.mutex.Lock()
		defer store.state.mutex.Unlock()
		return store.state.setValueLocked(name, value)
	})
}
