package heattracker

import (
	"context"
	"math"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// The store counts the payload bytes of its fragments, but not the bytes of their videos. The ratio of the two depends
// on each group's width and, through the heads, on each video's size. The tracker estimates it from the first
// entries of each group, which are a random sample because IDs sort by a random key.

const (
	sampleInterval = 10 * time.Second
	// sampledEntryCount is the size of the sample, over all groups of the node.
	sampledEntryCount = 1024
	// maxFragmentCountDrift is the relative change of the number of fragments that calls for a new sample.
	maxFragmentCountDrift = 0.05
	// samplePauseFactor keeps a sample to 1% of a core. The nodes of a cell grow together, so they all sample at once.
	samplePauseFactor = 100
)

type stripeSample struct {
	fragmentCount            int64 // Of the node, at the time of the sample.
	videoBytesPerPayloadByte float64
}

// EstimateStripedVideoBytes returns this node's share of the bytes of the videos that have stripes: for each fragment
// in usage, the size of its video divided by the number of fragments in its stripe. It reads no disk.
func (tracker *Tracker) EstimateStripedVideoBytes(usage blobstore.Usage) int64 {
	factor := 1 / clustermap.ComputeCodeRatio(tracker.Network.GetView().UploadWidth)
	if sample := tracker.stripeSample.Load(); sample != nil {
		factor = sample.videoBytesPerPayloadByte
	}
	return int64(factor * float64(usage.FragmentBytes))
}

// updateStripeSample reads the index, so a stalled disk can block it.
func (tracker *Tracker) updateStripeSample(ctx context.Context) {
	fragmentCount := tracker.Local.Blobs.GetUsage().FragmentCount
	var sampledCount int64
	if sample := tracker.stripeSample.Load(); sample != nil {
		sampledCount = sample.fragmentCount
	}
	if math.Abs(float64(fragmentCount-sampledCount)) <= maxFragmentCountDrift*float64(sampledCount) {
		return
	}
	view := tracker.Network.GetView()
	groups := view.GetNodeGroups(view.Self)
	var videoBytes, payloadBytes float64
	for _, group := range groups {
		startedAt := time.Now()
		groupVideoBytes, groupPayloadBytes := tracker.sampleGroup(view, group, sampledEntryCount/len(groups)+1)
		videoBytes += groupVideoBytes
		payloadBytes += groupPayloadBytes
		pause := min(samplePauseFactor*time.Since(startedAt), sampleInterval/time.Duration(len(groups)))
		if pause > 0 && !wait.Sleep(ctx, pause) {
			return
		}
	}
	if payloadBytes > 0 {
		tracker.stripeSample.Store(&stripeSample{fragmentCount, videoBytes / payloadBytes})
	}
}

// sampleGroup extrapolates from entryCount entries to all of this node's fragments of group.
func (tracker *Tracker) sampleGroup(view peer.View, group uint32, entryCount int) (videoBytes, payloadBytes float64) {
	var storedCount, sampledCount float64
	for _, digest := range tracker.Local.Blobs.GetDigests(group, blobstore.KindFragment) {
		storedCount += float64(digest.Count)
	}
	if storedCount == 0 {
		return 0, 0
	}
	entries, _ := tracker.Local.Blobs.ListEntries(group, videoid.ID{}, entryCount) // The other groups then stand in.
	codec, layout := view.GetCodec(group), tracker.Local.GetHeadLayout()
	for _, entry := range entries {
		for fragment := range clustermap.SlotSet(entry.Fragments).All() {
			sampledCount++
			videoBytes += float64(entry.ID.GetSizeBytes())
			payloadBytes += float64(codec.GetRecordBytes(entry.ID, layout.GetSlotChunkCount(entry.ID, view.GetWidth(group), fragment)))
		}
	}
	scale := storedCount / max(sampledCount, 1)
	return scale * videoBytes / float64(view.GetAllSlots(group).Count()), scale * payloadBytes
}
