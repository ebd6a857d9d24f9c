package policysim

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// The overhead of a record on disk. TestStripeBytesEqualThoseOfDiskStore compares it with the store's.
const (
	recordHeaderBytes  = 19 + videoid.EncodedBytes
	recordBlockBytes   = 4096
	blockChecksumBytes = 4
)

// stripeModel has the costs that follow from the stripe width and the heads.
type stripeModel struct {
	width, dataFragmentCount int
	codec                    *erasure.Codec
	headLayout               head.Layout
}

func newStripeModel(options Options) stripeModel {
	width := options.StripeWidth
	return stripeModel{width, clustermap.CountDataFragments(width), erasure.NewCodec(width), options.HeadLayout}
}

// computeStoredBytes returns the bytes of a video's fragment records and commit markers. It omits the indexes.
func (stripe stripeModel) computeStoredBytes(videoBytes int64) int64 {
	const commitMarkerCount = RegionCount * clustermap.CandidateCount
	return stripe.codec.ComputeStripeBytes(videoBytes, stripe.headLayout, computeRecordBytes) + commitMarkerCount*computeRecordBytes(0)
}

func computeRecordBytes(payloadBytes int64) int64 {
	return recordHeaderBytes + payloadBytes + (payloadBytes+recordBlockBytes-1)/recordBlockBytes*blockChecksumBytes
}

// countEncodeOperations returns one replica read per region plus the fragment writes.
func (stripe stripeModel) countEncodeOperations() int64 {
	return int64(RegionCount * (1 + stripe.width))
}
