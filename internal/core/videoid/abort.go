package videoid

// abortMarkerDigest is the root digest of every abort marker. No video has it, because its preimage is unknown.
var abortMarkerDigest = Digest([]byte("coralreel abort marker version 1"))

// IssueAbortMarker returns the ID whose tombstone records that the upload of id was aborted, and not deleted by a
// client. That tombstone is replicated, repaired and exported like any other. The marker has the group of id, and the
// halves of its key in the other order, so that the two have different hashes.
func (signer *Signer) IssueAbortMarker(id ID) ID {
	key := id.GetKey()
	return signer.Issue(Fields{
		Group: id.GetGroup(), Key: [KeyBytes]byte(append(key[KeyBytes/2:], key[:KeyBytes/2]...)),
		SizeBytes: id.GetSizeBytes(), CreatedAt: id.GetCreatedAt(), RootDigest: abortMarkerDigest,
	})
}

// IsAbortMarker reports whether id comes from IssueAbortMarker.
func (id ID) IsAbortMarker() bool { return id.GetRootDigest() == abortMarkerDigest }
