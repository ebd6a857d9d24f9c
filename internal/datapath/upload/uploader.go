// Package upload stores new videos as replicas.
//
// The gateway sends the body once to each region, where a target forwards each chunk to the others.
// Each target's outcome reaches the gateway by itself, and no step waits for more targets than are
// durable. A slow target is skipped only if the upload can succeed without it. Candidates replace
// failed and skipped targets.
//
// The gateway's side is source.go (the body), groups.go (the group) and transfer.go (the request's goroutine).
// machine.go and replace.go make every decision about the targets without I/O, and driver.go performs them through
// step.go. restart.go moves an upload to other targets, abort.go deletes a failed one, and refusal.go decides whether
// that counts as refused. target.go is the receiving side.
//
// Invariant: an ID is revealed only after fsynced replicas, acknowledged under one version of the
// group's slot list, satisfy the durability rule.
package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/failurelog"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxUploadCount bounds the uploads in progress, each of which buffers one chunk outside the chunkBudget, or two while it restarts.
const maxUploadCount = 512

// journalUploadCount more are reserved for the S3 journal, without which no S3 write succeeds. Its uploads are brief,
// whereas an extent's lasts as long as its client sends.
const journalUploadCount = 64

// ErrNotDurable reports an upload that was refused because too few holders stored it.
var ErrNotDurable = errors.New("too few holders can store the video to survive the loss of a region plus two machines")

// Options are the dependencies of an Uploader.
type Options struct {
	Network  *peer.Network
	Local    *localstore.Store
	Signer   *videoid.Signer
	Failures *failurelog.Log
}

// Uploader takes uploads as a gateway, and stores them as a target. It is safe for concurrent use.
type Uploader struct {
	Options
	groups *groupSampler
	// journalGroups is separate because a node that is full for other videos still stores the S3 journal in its reserve.
	journalGroups *groupSampler
	aborts        *abortQueue
	budget        chunkBudget
	buffers       buffer.Pool
	uploadCount   atomic.Int32
}

// NewUploader returns an Uploader, and registers its handlers.
func NewUploader(options Options) (*Uploader, error) {
	aborts, err := openAbortQueue(options.Network, options.Local.Blobs, options.Signer)
	if err != nil {
		return nil, err
	}
	registerTarget(options.Network, options.Local)
	return &Uploader{
		Options: options, aborts: aborts, budget: newChunkBudget(),
		groups: newGroupSampler(options.Network, aborts), journalGroups: newGroupSampler(options.Network, aborts),
	}, nil
}

// RetryAborts deletes the videos of refused uploads until ctx ends.
func (uploader *Uploader) RetryAborts(ctx context.Context) { uploader.aborts.runLoops(ctx) }

// Upload stores body, and returns its ID once it is durable. Any error but ErrOutcomeUnknown publishes nothing.
func (uploader *Uploader) Upload(ctx context.Context, body io.Reader, mediaType videoid.MediaType) (videoid.ID, error) {
	return uploader.UploadRecorded(ctx, body, mediaType, nil)
}

// UploadRecorded is Upload, but passes each ID to recordID before any target learns it, and fails if that does. It deletes
// nothing: the caller gives DeleteUnrevealed each recorded ID that it will not reveal, once this call has returned.
func (uploader *Uploader) UploadRecorded(
	ctx context.Context, body io.Reader, mediaType videoid.MediaType, recordID func(videoid.ID) error,
) (videoid.ID, error) {
	id, err := uploader.storeVideo(ctx, body, mediaType, recordID)
	if errors.Is(err, ErrNotDurable) || errors.Is(err, wire.ErrOverloaded) {
		uploader.Failures.RecordFailure(failurelog.Upload, err)
	}
	return id, err
}

// DeleteUnrevealed returns those of ids whose tombstones are durable.
func (uploader *Uploader) DeleteUnrevealed(ctx context.Context, ids []videoid.ID) []videoid.ID {
	return uploader.aborts.storeTombstones(ctx, ids)
}

func (uploader *Uploader) storeVideo(
	ctx context.Context, body io.Reader, mediaType videoid.MediaType, recordID func(videoid.ID) error,
) (videoid.ID, error) {
	defer uploader.uploadCount.Add(-1)
	uploadCount := uploader.uploadCount.Add(1)
	if mediaType == videoid.MediaTypeS3Journal {
		uploadCount -= journalUploadCount
	}
	if uploadCount > maxUploadCount {
		return videoid.ID{}, fmt.Errorf("%w: maxUploadCount=%d", wire.ErrOverloaded, maxUploadCount)
	}
	source := uploader.openSource(body)
	defer source.releaseChunks()
	source.isS3Journal = mediaType == videoid.MediaTypeS3Journal
	groups := uploader.getGroupSampler(source)
	// This call refuses an upload before its body is read. The group is drawn again afterwards, because the
	// first chunk may take minutes.
	if _, err := groups.drawGroup(ctx); err != nil {
		return videoid.ID{}, err
	}
	if _, err := source.getChunk(0); err != nil {
		return videoid.ID{}, err
	}
	drawn, err := groups.drawConnectedGroup(ctx)
	if err != nil {
		return videoid.ID{}, err
	}
	var id videoid.ID
	var undeletedIDs, retainedIDs []videoid.ID
	receiversByID := map[videoid.ID][]clustermap.NodeIndex{}
	err = uploader.runTransfers(ctx, drawn, source, groups.drawOtherGroup, func(current *transfer) (err error) {
		if id, err = current.publishVideo(ctx, mediaType, recordID); err == nil || id == (videoid.ID{}) || recordID != nil {
			return err
		}
		receiversByID[id] = current.getReceivers()
		switch {
		case current.hasChunkHolders(): // A tombstone would free the chunks that a successor reads.
			retainedIDs = append(retainedIDs, id)
		case !uploader.aborts.abortUpload(id):
			undeletedIDs = append(undeletedIDs, id)
		}
		return err
	})
	undeletedIDs = append(undeletedIDs, slices.DeleteFunc(retainedIDs, uploader.aborts.abortUpload)...)
	if err == nil {
		return id, nil
	}
	for _, undeletedID := range undeletedIDs {
		if !confirmRefusal(uploader.Network.GetView(), undeletedID, receiversByID[undeletedID], source.readAt.Add(maxRefusalDelay)) {
			return videoid.ID{}, fmt.Errorf("%w; %w", err, ErrOutcomeUnknown)
		}
	}
	return videoid.ID{}, err
}

func (uploader *Uploader) openSource(body io.Reader) *chunkSource {
	return &chunkSource{body: body, buffers: &uploader.buffers, replayBudget: uploader.budget.replay}
}

func (uploader *Uploader) getGroupSampler(source *chunkSource) *groupSampler {
	if source.isS3Journal {
		return uploader.journalGroups
	}
	return uploader.groups
}

// publishVideo sends the body, issues its ID, and makes the video durable under it. It returns an issued ID even with an error.
func (transfer *transfer) publishVideo(ctx context.Context, mediaType videoid.MediaType, recordID func(videoid.ID) error) (videoid.ID, error) {
	var id videoid.ID
	err := transfer.storeVideo(ctx, func() (videoid.ID, error) {
		if err := transfer.checkCandidates(); err != nil {
			return id, err
		}
		id = transfer.uploader.Signer.Issue(videoid.Fields{
			Group: transfer.group, Key: transfer.key, MediaType: mediaType, CreatedAt: time.Now(),
			SizeBytes: transfer.source.sizeBytes, RootDigest: transfer.source.computeRootDigest(),
		})
		if recordID != nil {
			return id, recordID(id)
		}
		return id, nil
	})
	return id, err
}
