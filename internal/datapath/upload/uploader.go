// Package upload stores new videos as replicas.
//
// The gateway sends the body once to each region, where a target forwards each chunk to the others.
// Each target's outcome reaches the gateway by itself, and no step waits for more targets than are
// durable. Candidates replace failed targets by fetching the video from those that have it.
//
// The gateway's side is uploader.go (admission), transfer.go (chunks) and finish.go (durability), which
// send through step.go and forwarder.go, and decide by plan.go. target.go is the receiving side.
//
// Invariant: an ID is revealed only after fsynced replicas, acknowledged under one version of the
// group's slot list, satisfy the durability rule.
package upload

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/failurelog"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxGroupSampleCount finds a usable group almost surely while one in four is usable.
	maxGroupSampleCount = 64
	// congestionDelay keeps admitted uploads far from their timeout. One that times out has cost six
	// writes, and then costs its tombstones too.
	congestionDelay = 400 * time.Millisecond
	maxQueueDelay   = 4 * time.Second
	// maxUploadCount bounds the uploads in progress, each of which buffers up to two chunks outside the chunkBudget.
	maxUploadCount = 512
)

// ErrNotDurable reports an upload that was refused because too few holders stored it.
var ErrNotDurable = errors.New("too few holders can store the video to survive the loss of a region plus two machines")

// Options are the dependencies of an Uploader.
type Options struct {
	Network  *peer.Network
	Local    *localstore.Store
	Signer   *videoid.Signer
	Failures *failurelog.Log
	// Abort removes, as far as it can, a video whose upload this gateway has refused.
	Abort func(id videoid.ID)
}

// Uploader takes uploads as a gateway, and stores them as a target. It is safe for concurrent use.
type Uploader struct {
	Options
	admission   *admission.Window
	budget      chunkBudget
	buffers     sync.Pool
	uploadCount atomic.Int32

	mutex  sync.Mutex
	random *rand.Rand
}

// NewUploader returns an Uploader, and registers its handlers.
func NewUploader(options Options) *Uploader {
	uploader := &Uploader{
		Options:   options,
		admission: admission.NewWindow(),
		budget:    newChunkBudget(),
		buffers:   sync.Pool{New: func() any { return new([videoid.ChunkBytes]byte) }},
		random:    rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	registerTarget(options.Network, options.Local)
	return uploader
}

// Upload stores body, and returns its ID once it is durable. An error from body publishes nothing.
func (uploader *Uploader) Upload(ctx context.Context, body io.Reader, mediaType videoid.MediaType) (videoid.ID, error) {
	id, err := uploader.storeVideo(ctx, body, mediaType)
	if errors.Is(err, ErrNotDurable) || errors.Is(err, wire.ErrOverloaded) {
		uploader.Failures.RecordFailure(failurelog.Upload, err)
	}
	return id, err
}

func (uploader *Uploader) storeVideo(ctx context.Context, body io.Reader, mediaType videoid.MediaType) (videoid.ID, error) {
	defer uploader.uploadCount.Add(-1)
	if uploader.uploadCount.Add(1) > maxUploadCount {
		return videoid.ID{}, fmt.Errorf("%w: maxUploadCount=%d", wire.ErrOverloaded, maxUploadCount)
	}
	// This call refuses an upload before its body is read. The group is sampled again afterwards, because the
	// first chunk may take minutes.
	if _, err := uploader.startTransfer(ctx, mediaType); err != nil {
		return videoid.ID{}, err
	}
	firstChunk, err := uploader.readChunk(body)
	if err != nil {
		return videoid.ID{}, err
	}
	if len(firstChunk) == 0 {
		return videoid.ID{}, errors.New("the body is empty")
	}
	if len(firstChunk) < videoid.ChunkBytes {
		return uploader.storeWholeVideo(ctx, firstChunk, mediaType)
	}
	transfer, err := uploader.startTransfer(ctx, mediaType)
	if err != nil {
		return videoid.ID{}, err
	}
	if err := transfer.streamChunks(ctx, firstChunk, body); err != nil {
		transfer.cancel()
		return videoid.ID{}, err
	}
	return transfer.publishVideo(ctx)
}

// storeWholeVideo stores a video of less than a chunk in one step. It costs fsyncs rather than bytes,
// so a window admits it instead of the chunkBudget.
func (uploader *Uploader) storeWholeVideo(ctx context.Context, video []byte, mediaType videoid.MediaType) (id videoid.ID, err error) {
	// maxUploadCount bounds the queue, so the window need not refuse a burst.
	operation := admission.Operation{
		Priority: wire.PriorityStarted, SizeBytes: int64(len(video)),
		TargetLatency: uploader.Network.GetView().GetCellRoundTrip() + congestionDelay,
	}
	queueCtx, cancel := context.WithTimeoutCause(ctx, maxQueueDelay, wire.ErrOverloaded)
	defer cancel()
	err = uploader.admission.Run(queueCtx, operation, func() error {
		transfer, err := uploader.startTransfer(ctx, mediaType)
		if err != nil {
			return err
		}
		transfer.wholeVideo = video
		transfer.addChunk(video)
		id, err = transfer.publishVideo(ctx)
		return err
	})
	return id, err
}

// publishVideo issues the ID of the complete body, and makes the video durable under it.
func (transfer *transfer) publishVideo(ctx context.Context) (videoid.ID, error) {
	_, transfer.fields.RootDigest = videoid.BuildManifest(transfer.chunkDigests)
	transfer.fields.CreatedAt = time.Now()
	id := transfer.uploader.Signer.Issue(transfer.fields)
	// From here on the outcome must not depend on whether the client is still connected.
	if err := transfer.makeDurable(context.WithoutCancel(ctx), id); err != nil {
		transfer.uploader.Abort(id)
		return videoid.ID{}, err
	}
	return id, nil
}

// readChunk returns the next chunk of body. It is shorter than a full one only at the end.
func (uploader *Uploader) readChunk(body io.Reader) ([]byte, error) {
	buffer := uploader.buffers.Get().(*[videoid.ChunkBytes]byte)
	defer uploader.buffers.Put(buffer)
	// io.ReadFull would report a truncated body and a short last chunk with the same error.
	length := 0
	for length < len(buffer) {
		byteCount, err := body.Read(buffer[length:])
		length += byteCount
		if err == io.EOF { // An error that wraps io.EOF is not a complete body.
			break
		}
		if err != nil {
			return nil, fmt.Errorf("read the body: %w", err)
		}
	}
	return append([]byte(nil), buffer[:length]...), nil
}

// startTransfer samples a usable group, and outlasts a stall that has made peers unresponsive for a moment.
func (uploader *Uploader) startTransfer(ctx context.Context, mediaType videoid.MediaType) (*transfer, error) {
	for startedAt := time.Now(); ; {
		view := uploader.Network.GetView()
		group, targets := uploader.sampleGroup(view)
		if targets != 0 {
			started := &transfer{uploader: uploader, view: view, fields: videoid.Fields{Group: group, MediaType: mediaType}, targets: targets}
			_, _ = cryptorand.Read(started.fields.Key[:]) // It never fails.
			return started, nil
		}
		if time.Since(startedAt) >= blockedTimeout || !wait.Sleep(ctx, pollInterval) {
			return nil, describeUnusableGroup(view, group)
		}
	}
}

// sampleGroup returns a group with its targets, or the last group sampled and no targets.
func (uploader *Uploader) sampleGroup(view peer.View) (group uint32, targets clustermap.SlotSet) {
	uploader.mutex.Lock()
	defer uploader.mutex.Unlock()
	for sampleCount := 0; targets == 0 && sampleCount < maxGroupSampleCount; sampleCount++ {
		group = view.SampleUploadGroup(view.Self, uploader.random)
		targets = selectTargets(view, group)
	}
	return group, targets
}

// selectTargets is chooseTargets among the responsive candidates, without the lagging ones if possible.
func selectTargets(view peer.View, group uint32) clustermap.SlotSet {
	responsive := view.GetResponsiveSlots(group, view.GetCandidateSlots())
	if targets := chooseTargets(view.Map, group, responsive&^view.GetLaggingSlots(group, responsive)); targets != 0 {
		return targets
	}
	return chooseTargets(view.Map, group, responsive)
}

func describeUnusableGroup(view peer.View, group uint32) error {
	var failures peer.Failures
	failures.AddUnresponsive(view, group, view.GetCandidateSlots())
	return failures.WrapError(view.Map, ErrNotDurable)
}
