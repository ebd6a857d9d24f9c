// Package upload stores new videos as replicas.
//
// The gateway sends the body once to each region, where a target forwards each chunk to the others.
// Targets that it missed then fetch the video from those that have it. Frequent uploads of less than a
// chunk travel in batches: see collector.go.
//
// Invariant: an ID is revealed only after fsynced replicas, acknowledged under one version of the
// group's slot list, satisfy the durability rule.
package upload

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxGroupDraws finds a usable group almost surely while one in four is usable.
	maxGroupDraws = 64
	// maxDrawDelay is the last of the doubling delays between draws: 1.5 s in all.
	maxDrawDelay = 8 * completionRetryDelay
	// congestionDelay keeps admitted uploads far from their timeout. One that times out has cost six
	// writes, and then costs its tombstones too.
	congestionDelay = 400 * time.Millisecond
	maxQueueDelay   = 4 * time.Second
	// inFlightBudgetBytes bounds the unacknowledged chunks of all uploads together.
	inFlightBudgetBytes = 32 << 20
	// maxUploadCount bounds the uploads in progress, each of which buffers up to two chunks outside that budget.
	maxUploadCount = 512
)

// ErrNotDurable reports an upload that was refused because too few holders stored it.
var ErrNotDurable = errors.New("too few holders are reachable to survive the loss of a region plus two machines")

// Options are the dependencies of an Uploader.
type Options struct {
	Network *peer.Network
	Local   *localstore.Store
	Signer  *videoid.Signer
	// Abort removes, as far as it can, a video whose upload this gateway has refused.
	Abort func(id videoid.ID)
}

// Uploader takes uploads as a gateway, and stores them as a target. It is safe for concurrent use.
type Uploader struct {
	Options
	admission   *admission.Controller
	inFlight    *semaphore.Weighted
	buffers     sync.Pool
	uploadCount atomic.Int32
	batches     batchTable

	mutex       sync.Mutex
	random      *rand.Rand
	sharedDraws sharedDraws
}

// NewUploader returns an Uploader, and registers its handlers.
func NewUploader(options Options) *Uploader {
	uploader := &Uploader{
		Options:   options,
		admission: admission.NewController(admission.Options{CongestionDelay: congestionDelay, MaxQueueDelay: maxQueueDelay}),
		inFlight:  semaphore.NewWeighted(inFlightBudgetBytes),
		buffers:   sync.Pool{New: func() any { return new([videoid.ChunkBytes]byte) }},
		batches:   batchTable{batches: map[batchKey]*batch{}},
		random:    rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	peer.Handle(options.Network, wire.WriteReplica, uploader.handleWriteReplica)
	return uploader
}

// Upload stores body, and returns its ID once it is durable. An error from body publishes nothing.
func (uploader *Uploader) Upload(ctx context.Context, body io.Reader, mediaType videoid.MediaType) (videoid.ID, error) {
	defer uploader.uploadCount.Add(-1)
	if uploader.uploadCount.Add(1) > maxUploadCount {
		return videoid.ID{}, fmt.Errorf("%w: maxUploadCount=%d", wire.ErrOverloaded, maxUploadCount)
	}
	firstChunk, err := uploader.readChunk(body)
	if err != nil {
		return videoid.ID{}, err
	}
	if len(firstChunk) == 0 {
		return videoid.ID{}, errors.New("the body is empty")
	}
	// A longer video proceeds at its client's pace, and is limited by the budget of chunks in flight.
	isWhole := len(firstChunk) < videoid.ChunkBytes
	if isWhole {
		if err := uploader.admission.Acquire(ctx, int64(len(firstChunk))); err != nil {
			return videoid.ID{}, err
		}
	}
	random := uploader.chooseRandom(isWhole)
	view, group, targets, err := uploader.awaitGroup(ctx, random)
	if isWhole {
		defer func(startedAt time.Time) {
			uploader.admission.Release(int64(len(firstChunk)), time.Since(startedAt), view.GetCrossRegionRoundTrip(group))
		}(time.Now())
	}
	if err != nil {
		return videoid.ID{}, err
	}
	fields := videoid.Fields{Group: group, MediaType: mediaType}
	_, _ = cryptorand.Read(fields.Key[:]) // It never fails.
	transfer := &transfer{uploader: uploader, view: view, fields: fields, targets: targets}
	if isWhole {
		transfer.wholeVideo, transfer.isBatched = firstChunk, random != uploader.random
	} else if err := transfer.streamChunks(ctx, firstChunk, body); err != nil {
		transfer.cancel()
		return videoid.ID{}, err
	}
	// From here on the outcome must not depend on whether the client is still connected.
	id := transfer.issueID()
	if err := transfer.finish(context.WithoutCancel(ctx), id); err != nil {
		uploader.Abort(id)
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

// chooseRandom returns uploader.random, or the shared source of a batched upload.
func (uploader *Uploader) chooseRandom(isWhole bool) *rand.Rand {
	if !isWhole {
		return uploader.random
	}
	uploader.mutex.Lock()
	defer uploader.mutex.Unlock()
	return cmp.Or(uploader.sharedDraws.startUpload(uploader.Network.GetView(), time.Now()), uploader.random)
}

// awaitGroup draws a usable group, and outlasts a stall that has made peers unresponsive for a moment.
func (uploader *Uploader) awaitGroup(ctx context.Context, random *rand.Rand) (view peer.View, group uint32, targets clustermap.SlotSet, err error) {
	for delay := completionRetryDelay; ; delay *= 2 {
		view = uploader.Network.GetView()
		if group, targets, err = uploader.drawGroup(view, random); err == nil || delay > maxDrawDelay || !wait.Sleep(ctx, delay) {
			return view, group, targets, err
		}
	}
}

func (uploader *Uploader) drawGroup(view peer.View, random *rand.Rand) (uint32, clustermap.SlotSet, error) {
	uploader.mutex.Lock()
	defer uploader.mutex.Unlock()
	for range maxGroupDraws {
		group := view.DrawUploadGroup(view.Self, random)
		if targets := chooseTargets(view.Map, group, view.GetResponsiveSlots(group, view.GetCandidateSlots())); targets != 0 {
			return group, targets, nil
		}
	}
	return 0, 0, ErrNotDurable
}

// chooseTargets returns the slots to write among the usable candidates: two per region if that is
// durable, else all of them, which is 3+3 with a region unreachable, else none.
func chooseTargets(clusterMap *clustermap.Map, group uint32, usable clustermap.SlotSet) clustermap.SlotSet {
	var targets clustermap.SlotSet
	for slot := range usable.All() {
		if (targets & clusterMap.GetRegionSlots(slot/clusterMap.Width)).Count() < clustermap.PrimaryCount {
			targets = targets.With(slot)
		}
	}
	for _, choice := range []clustermap.SlotSet{targets, usable} {
		if clusterMap.AreReplicasDurable(group, choice) {
			return choice
		}
	}
	return 0
}

// issueID returns the ID of the complete body.
func (transfer *transfer) issueID() videoid.ID {
	if transfer.wholeVideo != nil {
		transfer.addChunk(transfer.wholeVideo)
	}
	_, transfer.fields.RootDigest = videoid.BuildManifest(transfer.chunkDigests)
	transfer.fields.CreatedAt = time.Now()
	return transfer.uploader.Signer.Issue(transfer.fields)
}
