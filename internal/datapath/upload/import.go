package upload

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

const inspectionTimeout = 4 * time.Second

var (
	// ErrAlreadyStored reports the import of a video that is durable already.
	ErrAlreadyStored = errors.New("the video is already stored")
	// ErrUnknownGroup reports the import of an ID whose placement group the map lacks.
	ErrUnknownGroup = errors.New("the ID's placement group does not exist in this cluster")
)

// Import stores body under an ID that the caller has authenticated, and returns once it is durable.
// It does not read the body of a video that is deleted or already stored, and a body that differs
// from the ID stores nothing and gives videoid.ErrDigestMismatch.
//
// Unlike Upload it never aborts: the ID is in use, and a tombstone would delete it permanently. Repair or a
// second Import completes what a failed one has stored.
func (uploader *Uploader) Import(ctx context.Context, id videoid.ID, body io.Reader) error {
	view, group := uploader.Network.GetView(), id.GetGroup()
	if !view.HasGroup(group) {
		return fmt.Errorf("%w: group=%d groupCount=%d", ErrUnknownGroup, group, len(view.Groups))
	}
	if err := checkAbsent(ctx, view, id); err != nil {
		return err
	}
	targets := selectTargets(view, group)
	if targets == 0 {
		return describeUnusableGroup(view, group)
	}
	// The key names the staged chunks. A fresh one keeps concurrent imports of an ID apart.
	transfer := &transfer{uploader: uploader, view: view, fields: videoid.Fields{Group: group}, targets: targets}
	_, _ = cryptorand.Read(transfer.fields.Key[:]) // It never fails.
	if err := transfer.stageVerified(ctx, id, io.LimitReader(body, id.GetSizeBytes()+1)); err != nil {
		transfer.cancel()
		return err
	}
	return transfer.makeDurable(context.WithoutCancel(ctx), id)
}

// checkAbsent fails for a video that is deleted or durable. If it misses a tombstone, the import
// fails later: the candidates without one are too few to make replicas durable.
func checkAbsent(ctx context.Context, view peer.View, id videoid.ID) error {
	group := id.GetGroup()
	locations := peer.InspectRecords(ctx, view, []videoid.ID{id}, peer.SelectEach(view.GetAllSlots()), false, peer.Options{Timeout: inspectionTimeout})[0]
	switch {
	case locations.IsDeleted:
		return videoid.ErrDeleted
	case view.AreReplicasDurable(group, locations.Replicas&view.GetCandidateSlots()),
		view.AreReplicasDurable(group, locations.CommitMarkers&view.GetCandidateSlots()) && view.IsStripeDurable(group, locations.Fragments):
		return ErrAlreadyStored
	}
	return nil
}

// stageVerified stages body on the targets, and checks it against id.
func (transfer *transfer) stageVerified(ctx context.Context, id videoid.ID, body io.Reader) error {
	firstChunk, err := transfer.uploader.readChunk(body)
	if err != nil {
		return err
	}
	if len(firstChunk) < videoid.ChunkBytes {
		transfer.wholeVideo = firstChunk
		transfer.addChunk(firstChunk)
	} else if err := transfer.streamChunks(ctx, firstChunk, body); err != nil {
		return err
	}
	if _, rootDigest := videoid.BuildManifest(transfer.chunkDigests); rootDigest != id.GetRootDigest() || transfer.fields.SizeBytes != id.GetSizeBytes() {
		return fmt.Errorf("the body is not the video that the ID names: expectedBytes=%d readBytes=%d: %w",
			id.GetSizeBytes(), transfer.fields.SizeBytes, videoid.ErrDigestMismatch)
	}
	return nil
}
