package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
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
	isCommitted, err := checkAbsent(ctx, view, id)
	if err != nil {
		return err
	}
	selectTargets := func(_ context.Context, avoided peer.Failures) destination {
		return selectDestination(uploader.Network.GetView(), group, func(node clustermap.NodeIndex) bool {
			_, isAvoided := avoided[node]
			return isAvoided
		})
	}
	chosen := selectTargets(ctx, nil)
	if err := chosen.checkUsable(); err != nil {
		return err
	}
	source := uploader.openSource(io.LimitReader(body, id.GetSizeBytes()+1))
	defer source.releaseChunks()
	verifyBody := func() (videoid.ID, error) {
		if source.sizeBytes != id.GetSizeBytes() || source.computeRootDigest() != id.GetRootDigest() {
			return id, fmt.Errorf("the body is not the video that the ID names: expectedBytes=%d readBytes=%d: %w",
				id.GetSizeBytes(), source.sizeBytes, videoid.ErrDigestMismatch)
		}
		return id, nil
	}
	// The transfer has a key of its own, which keeps the staged chunks of concurrent imports of an ID apart.
	err = uploader.runTransfers(ctx, chosen, source, selectTargets, func(current *transfer) error {
		current.isImport = true
		current.isCommitted = isCommitted
		return current.storeVideo(ctx, verifyBody)
	})
	if errors.Is(err, errEmptyBody) {
		_, err = verifyBody()
	}
	// The targets refuse a video that a concurrent import has demoted. Only a verified body gets that far.
	if errors.Is(err, wire.ErrCommitted) {
		_, presenceErr := checkAbsent(ctx, uploader.Network.GetView(), id)
		if errors.Is(presenceErr, ErrAlreadyStored) {
			return nil
		}
	}
	return err
}

// checkAbsent fails for a video that is deleted or durable. If it misses a tombstone, the import
// fails later: the candidates without one are too few to make replicas durable.
func checkAbsent(ctx context.Context, view peer.View, id videoid.ID) (isCommitted bool, err error) {
	group, options := id.GetGroup(), peer.Options{Timeout: inspectionTimeout}
	locations := peer.InspectRecords(ctx, view, []videoid.ID{id}, peer.SelectEach(view.GetAllSlots(id.GetGroup())), false, options)[0]
	switch {
	case locations.IsDeleted:
		return false, videoid.ErrDeleted
	case view.AreReplicasDurable(group, locations.Replicas&view.GetCandidateSlots(group)),
		view.AreReplicasDurable(group, locations.CommitMarkers&view.GetCandidateSlots(group)) && view.IsStripeDurable(group, locations.Fragments):
		return false, ErrAlreadyStored
	}
	return locations.CommitMarkers != 0, nil
}
