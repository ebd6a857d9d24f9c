package diskstore

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
)

// maxPreviousTokenCount bounds stateDocument.PreviousTokens. A volume that returns later than that clears the values.
const maxPreviousTokenCount = 64

// stateVersion names one write of the document. Token changes with the members, and Sequence with every write.
type stateVersion struct {
	Token    string `json:"token"`
	Sequence uint64 `json:"sequence"`
}

// memberEntry names a volume, and the newest version that it is known to have fsynced. Crashes and failed writes leave
// the volume at that version or a later one, so only an old copy of the volume has an earlier one.
type memberEntry struct {
	// VolumeID is empty for a member of a document of release 0.3.0 or earlier, which only its Token identifies.
	VolumeID string `json:"volume_id,omitempty"`
	stateVersion
}

// stateDocument is stored on every member: the volumes that serve together. The newest copy is valid if each of its
// Members is present.
type stateDocument struct {
	stateVersion
	MemberCount int               `json:"member_count"`
	Values      map[string][]byte `json:"values,omitempty"`
	// PreviousTokens are those that the volumes which left may still have, oldest first.
	PreviousTokens []string      `json:"previous_tokens,omitempty"`
	Members        []memberEntry `json:"members,omitempty"`
	// Awaited lists the former members that must join intact for IncompleteValueName to be removed.
	Awaited []memberEntry `json:"awaited,omitempty"`
	// HasJoinedCopy means that a volume which has left Awaited is a copy. It has no meaning while Awaited is empty.
	HasJoinedCopy bool `json:"has_joined_copy,omitempty"`
	// TailEnds is index.listTailEnds of the volume that has this copy. Releases up to 0.3.0 omit it.
	TailEnds []logformat.Position `json:"tail_ends,omitempty"`
	// CheckpointEnd is index.getCheckpointEnd of that volume. Releases up to 0.4.0 omit it.
	CheckpointEnd logformat.Position `json:"checkpoint_end,omitzero"`
}

// getID identifies the volume by its secret, without revealing that.
func (volume *volume) getID() string {
	digest := sha256.Sum256(volume.codec.Secret[:])
	return hex.EncodeToString(digest[:8])
}

func (document *stateDocument) cloneDocument() *stateDocument {
	clone := *document
	clone.Values, clone.Awaited = maps.Collect(maps.All(document.Values)), slices.Clone(document.Awaited)
	return &clone
}

// getVersion returns the zero version for a missing document.
func (document *stateDocument) getVersion() stateVersion {
	if document == nil {
		return stateVersion{}
	}
	return document.stateVersion
}

// listTokens returns PreviousTokens, then Token.
func (document *stateDocument) listTokens() []string {
	return append(slices.Clip(document.PreviousTokens), document.Token)
}

// listMembers supplies the Members of an earlier release's document, whose copies are at most one write apart.
func (document *stateDocument) listMembers() []memberEntry {
	if len(document.Members) > 0 {
		return slices.Clone(document.Members)
	}
	return slices.Repeat([]memberEntry{{stateVersion: stateVersion{document.Token, max(1, document.Sequence) - 1}}}, document.MemberCount)
}

// findEntry returns the index of the entry that describes volume, whose copy has version, or -1.
func (document *stateDocument) findEntry(entries []memberEntry, volume *volume, version stateVersion) int {
	tokens := document.listTokens()
	return slices.IndexFunc(entries, func(entry memberEntry) bool {
		order := cmp.Or(cmp.Compare(slices.Index(tokens, version.Token), slices.Index(tokens, entry.Token)), cmp.Compare(version.Sequence, entry.Sequence))
		return order >= 0 && (entry.VolumeID == volume.getID() || entry.VolumeID == "" && entry.Token == version.Token)
	})
}

// findNewestDocument returns the one of documents that descends from all others, or nil if their volumes have served apart.
func findNewestDocument(documents []*stateDocument) *stateDocument {
	for _, candidate := range documents {
		if !slices.ContainsFunc(documents, func(other *stateDocument) bool {
			return !slices.Contains(candidate.listTokens(), other.Token) || other.Token == candidate.Token && other.Sequence > candidate.Sequence
		}) {
			return candidate
		}
	}
	return nil
}

// awaitMembers records that the values also describe the volumes of entries, which are still opening.
func (document *stateDocument) awaitMembers(entries []memberEntry) {
	value := document.Values[blobstore.IncompleteValueName]
	if len(document.Awaited) == 0 {
		document.HasJoinedCopy = string(value) == blobstore.JoinedCopyValue
	}
	// With any other value and nothing awaited, an earlier volume has not joined intact.
	if len(entries) > 0 && (value == nil || document.HasJoinedCopy || len(document.Awaited) > 0) {
		document.Values[blobstore.IncompleteValueName], document.Awaited = []byte{1}, append(document.Awaited, entries...)
	}
}

// recordJoin updates the values for a volume that joins, and whose copy has version.
func (document *stateDocument) recordJoin(joined *opening, version stateVersion) {
	volume := joined.volume
	if volume.hasRecords() {
		document.Values[blobstore.ReturnedValueName] = []byte{1}
	}
	if index := document.findEntry(document.Awaited, volume, version); index >= 0 && !joined.hasLostRecords {
		document.Awaited, document.HasJoinedCopy = slices.Delete(document.Awaited, index, index+1), document.HasJoinedCopy || volume.isCopy
		switch {
		case len(document.Awaited) > 0:
		case document.HasJoinedCopy:
			document.Values[blobstore.IncompleteValueName] = []byte(blobstore.JoinedCopyValue)
		default:
			delete(document.Values, blobstore.IncompleteValueName)
		}
	} else if slices.ContainsFunc(document.Awaited, func(entry memberEntry) bool { return entry.VolumeID == volume.getID() }) {
		document.Awaited = nil
	}
}
