// Package videotest generates seeded videos and their IDs for tests.
package videotest

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// NewSigner returns the signer of the IDs that GenerateVideo issues.
func NewSigner() *videoid.Signer { return videoid.NewSigner([]byte("videotest cluster key")) }

// GenerateVideo returns incompressible content and its ID, both determined by the arguments.
func GenerateVideo(seed uint64, group uint32, sizeBytes int) (videoid.ID, []byte) {
	var generatorSeed [32]byte
	binary.BigEndian.PutUint64(generatorSeed[:], seed)
	generator := rand.NewChaCha8(generatorSeed)
	fields := videoid.Fields{Group: group, SizeBytes: int64(sizeBytes), CreatedAt: time.Unix(900_000_000, 0)}
	content := make([]byte, sizeBytes)
	_, _ = generator.Read(fields.Key[:]) // ChaCha8.Read never fails.
	_, _ = generator.Read(content)
	_, fields.RootDigest = videoid.ComputeManifest(content)
	return NewSigner().Issue(fields), content
}
