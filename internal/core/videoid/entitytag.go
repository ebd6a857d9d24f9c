package videoid

import "encoding/base64"

const entityTagDigestBytes = 18

// EntityTag is a strong ETag with its quotes. It derives from the ID, so every node and tier agree.
type EntityTag [entityTagDigestBytes/3*4 + 2]byte

// ComputeEntityTag returns the ETag with which nodes serve the video.
func (id ID) ComputeEntityTag() EntityTag {
	var tag EntityTag
	rootDigest := id.GetRootDigest()
	base64.RawURLEncoding.Encode(tag[1:], rootDigest[:entityTagDigestBytes])
	tag[0], tag[len(tag)-1] = '"', '"'
	return tag
}
