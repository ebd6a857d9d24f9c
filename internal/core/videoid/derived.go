package videoid

import (
	"crypto/sha256"
)

// DerivedIDCount is the length of the result of DeriveIDs.
const DerivedIDCount = 24

// derivedDigest is the root digest of every derived ID. No video has it, because its preimage is unknown.
var derivedDigest = Digest([]byte("coralreel derived ID, version 1."))

// DeriveIDs returns IDs that have no video, and that depend only on id. Clients that know id, but not each other, can
// exchange one bit through the deletion of each. The IDs have the group, size, creation time and media type of id.
func (signer *Signer) DeriveIDs(id ID) []ID {
	derivedIDs := make([]ID, DerivedIDCount)
	for index := range derivedIDs {
		key := sha256.Sum256(append(id[:], byte(index)))
		derivedIDs[index] = signer.Issue(Fields{
			Group: id.GetGroup(), Key: [KeyBytes]byte(key[:]), SizeBytes: id.GetSizeBytes(),
			CreatedAt: id.GetCreatedAt(), MediaType: id.GetMediaType(), RootDigest: derivedDigest,
		})
	}
	return derivedIDs
}
