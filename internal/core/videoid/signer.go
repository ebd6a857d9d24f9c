package videoid

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"sync"
	"time"
)

// Fields are the contents of an ID, except for its MAC.
type Fields struct {
	Group      uint32
	Key        [KeyBytes]byte
	SizeBytes  int64
	CreatedAt  time.Time
	MediaType  MediaType
	RootDigest Digest
}

// Signer issues and authenticates IDs under the cluster key. It is safe for concurrent use.
type Signer struct {
	states sync.Pool
}

// macState holds the buffers that would otherwise escape to the heap through hash.Hash.
type macState struct {
	mac    hash.Hash
	input  [macOffset]byte
	output [sha256.Size]byte
}

// NewSigner returns a Signer for clusterKey, which must never change.
func NewSigner(clusterKey []byte) *Signer {
	return &Signer{states: sync.Pool{New: func() any { return &macState{mac: hmac.New(sha256.New, clusterKey)} }}}
}

// Issue returns the ID with the given fields.
func (signer *Signer) Issue(fields Fields) ID {
	id := ID{formatVersion}
	binary.BigEndian.PutUint32(id[groupOffset:], fields.Group)
	copy(id[keyOffset:], fields.Key[:])
	writeUint48(id[sizeOffset:], fields.SizeBytes)
	writeUint48(id[createdOffset:], fields.CreatedAt.UnixMilli())
	id[mediaTypeOffset] = byte(fields.MediaType)
	copy(id[rootOffset:], fields.RootDigest[:])
	mac := signer.computeMAC(&id)
	copy(id[macOffset:], mac[:])
	return id
}

// Authenticate decodes the text form and checks that this cluster issued it.
func (signer *Signer) Authenticate(text []byte) (ID, error) {
	id, err := ParseBytes(text)
	if err != nil {
		return ID{}, err
	}
	if mac := signer.computeMAC(&id); !hmac.Equal(mac[:], id[macOffset:]) {
		return ID{}, fmt.Errorf("%w: this cluster did not issue it", ErrInvalid)
	}
	return id, nil
}

func (signer *Signer) computeMAC(id *ID) [EncodedBytes - macOffset]byte {
	state := signer.states.Get().(*macState)
	defer signer.states.Put(state)
	copy(state.input[:], id[:])
	state.mac.Reset()
	state.mac.Write(state.input[:])
	return [EncodedBytes - macOffset]byte(state.mac.Sum(state.output[:0]))
}
