package replicate

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The map has width 4, so a set of slots has four bits per region, and region 0 is on the right.
const testWidth = 4

// testEnvironment is the map, the peers and the sources of one video for the holder of slot 0.
type testEnvironment struct {
	clusterMap *clustermap.Map
	id         videoid.ID
	content    []byte
	slowSlots  clustermap.SlotSet // Their holders answer after slowDelay.
	lastErr    error              // Of a fetch of the video's last chunk.
	fetchCount atomic.Int32
	slowPeer   rpc.Peer // If set, it stands for the holders of slowSlots.
}

const slowDelay = 3 * time.Second

func newTestReplicator(t *testing.T, sizeBytes int) (*Replicator, *testEnvironment) {
	environment := &testEnvironment{clusterMap: placementtest.CreateMap(t, testWidth, testWidth)}
	environment.id, environment.content = videotest.GenerateVideo(1, 0, sizeBytes)
	network := peer.NewNetwork(t.Context(), environment.clusterMap.Groups[0].Slots[0].Node, environment, environment)
	logger := slog.New(slog.DiscardHandler)
	blobs := memorystore.New(memorystore.Options{})
	if err := localstore.MarkNew(blobs); err != nil {
		t.Fatal(err)
	}
	local, err := localstore.Open(localstore.Options{
		Blobs: blobs, Network: network, Logger: logger, OnDeletion: func([]videoid.ID) {},
	})
	if err != nil {
		t.Fatal(err)
	}
	options := Options{Network: network, Local: local, Reader: environment, Resolver: environment, Logger: logger}
	return NewReplicator(options), environment
}

func (environment *testEnvironment) GetMap() *clustermap.Map { return environment.clusterMap }

func (environment *testEnvironment) WithMap(action func(*clustermap.Map) error) error {
	return action(environment.clusterMap)
}

func (*testEnvironment) CatchUp(context.Context, string, clustermap.Epoch) error { return nil }

func (environment *testEnvironment) FetchSharedRange(ctx context.Context, part wire.ChunkRange) (localstore.Span, error) {
	return environment.FetchInBackground(ctx, part, clustermap.NoNode)
}

func (environment *testEnvironment) FetchInBackground(
	_ context.Context, part wire.ChunkRange, _ clustermap.NodeIndex,
) (localstore.Span, error) {
	if environment.fetchCount.Add(1); part.GetEnd() == part.ID.GetChunkCount() && environment.lastErr != nil {
		return localstore.Span{}, environment.lastErr
	}
	manifest, _ := videoid.ComputeManifest(environment.content)
	chunks := slices.Collect(slices.Chunk(environment.content, videoid.ChunkBytes))
	return localstore.Span{Manifest: manifest, Chunks: chunks[part.First:part.GetEnd()]}, nil
}

func (environment *testEnvironment) GetPeer(name string) rpc.Peer {
	node, _ := environment.clusterMap.FindNode(name)
	if slot, _ := environment.clusterMap.FindSlot(0, node); environment.slowSlots.Has(slot) {
		return cmp.Or[rpc.Peer](environment.slowPeer, testPeer(slowDelay))
	}
	return testPeer(0)
}

// testPeer acknowledges one fragment after its delay.
type testPeer time.Duration

func (testPeer) GetHealth() health.State            { return health.Responsive }
func (testPeer) GetRoundTrip() time.Duration        { return 0 }
func (testPeer) GetSendIdleDuration() time.Duration { return 0 }
func (testPeer) GetCallIdleDuration() time.Duration { return 0 }

func (testPeer) GetSilenceDuration() time.Duration { return 0 }

func (testPeer) GetBulkSilenceDuration() time.Duration { return 0 }
func (testPeer) IsConnected() bool                     { return true }

func (delay testPeer) Send(_ rpc.Request, done func(rpc.Response)) (cancel func()) {
	body, err := (&wire.StatusList{Statuses: []wire.Status{wire.StatusOK}}).MarshalMsg(nil)
	time.AfterFunc(time.Duration(delay), func() { done(rpc.Response{Body: body, Err: err}) })
	return func() {}
}

func requestEncoding(t *testing.T, replicator *Replicator, id videoid.ID, assumed ...clustermap.SlotSet) wire.Encoding {
	origin := peer.Origin{Epoch: replicator.Network.GetView().Epoch}
	response, err := replicator.handleEncode(t.Context(), origin, &wire.EncodeRequest{IDs: []videoid.ID{id}, Assumed: assumed})
	if err != nil {
		t.Fatal(err)
	}
	return response.Encodings[0]
}

func TestEncoderSkipsSlowHolderOnlyIfStripeSuffices(t *testing.T) {
	testCases := map[string]struct {
		assumed          []clustermap.SlotSet
		expectedStored   clustermap.SlotSet
		expectedDuration time.Duration
	}{
		"no assumption":         {nil, 0b1011, peer.LagTimeout},
		"other regions whole":   {[]clustermap.SlotSet{0b1111_1111_0000}, 0b1011, peer.LagTimeout},
		"one machine down":      {[]clustermap.SlotSet{0b1111_1101_0000}, 0b1111, slowDelay},
		"only the missing slot": {[]clustermap.SlotSet{0b1111_1101_1011}, 0b0100, slowDelay},
	}
	for name, testCase := range testCases {
		synctest.Test(t, func(t *testing.T) {
			replicator, environment := newTestReplicator(t, 1000)
			environment.slowSlots = 0b0100
			startedAt := time.Now()
			stored := requestEncoding(t, replicator, environment.id, testCase.assumed...).Stored
			if stored != testCase.expectedStored || time.Since(startedAt) != testCase.expectedDuration {
				t.Errorf("%s: stored=%04b duration=%v, expected %+v", name, stored, time.Since(startedAt), testCase)
			}
			time.Sleep(slowDelay)
		})
	}
}

func TestEncoderStoresFragmentAndHeadFromReusedBuffer(t *testing.T) {
	replicator, environment := newTestReplicator(t, 2_000_000)
	for seed := uint64(0); head.GetPosition(environment.id) != 0; seed++ {
		environment.id, environment.content = videotest.GenerateVideo(seed, 0, head.MinVideoBytes)
	}
	id := environment.id
	expected, err := replicator.EncodeVideo(t.Context(), EncodeTask{ID: id, Slots: 1})
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		encoding := requestEncoding(t, replicator, id)
		fragment, _ := replicator.Local.ReadFragment(id, 0)
		storedHead := replicator.Local.ReadHead(id, 0)
		if !bytes.Equal(fragment, expected.Fragments[0]) || len(storedHead) == 0 || !bytes.Equal(storedHead, expected.Heads[0]) ||
			encoding.Fingerprint != expected.GetFingerprint() {
			t.Fatalf("the stored record or the fingerprint differs: encoding=%+v", encoding)
		}
	}
}

func TestEncoderReportsOnlyItsOwnCommitMarker(t *testing.T) {
	replicator, environment := newTestReplicator(t, 1000)
	environment.lastErr = wire.ErrCommitted
	if encoding := requestEncoding(t, replicator, environment.id); encoding.Status != wire.StatusMissing || encoding.Stored != 0 {
		t.Errorf("with another node's commit marker: encoding=%+v", encoding)
	}
	replicator.Local.PutCommitMarkers([]videoid.ID{environment.id})
	if encoding := requestEncoding(t, replicator, environment.id); encoding.Status != wire.StatusCommitted {
		t.Errorf("with its own commit marker: encoding=%+v", encoding)
	}
}

func TestRestoreReplicas(t *testing.T) {
	testCases := map[string]struct {
		isCommitted, isDeleted, isPromotion bool
		fetchErr, expectedErr               error
	}{
		"hot video":       {},
		"promotion":       {isCommitted: true, isPromotion: true},
		"committed video": {isCommitted: true, expectedErr: wire.ErrCommitted},
		"deleted video":   {isDeleted: true, expectedErr: videoid.ErrDeleted},
		"failed source":   {fetchErr: wire.ErrUnreachable, expectedErr: wire.ErrUnreachable},
	}
	for name, testCase := range testCases {
		for _, sizeBytes := range []int{1000, wire.MaxRangeChunks*videoid.ChunkBytes + 1} {
			replicator, environment := newTestReplicator(t, sizeBytes)
			environment.lastErr = testCase.fetchErr
			request := &wire.RestoreRequest{IDs: []videoid.ID{environment.id}, IsPromotion: testCase.isPromotion}
			if testCase.isCommitted {
				replicator.Local.PutCommitMarkers(request.IDs)
			}
			if testCase.isDeleted {
				replicator.Local.PutTombstones(request.IDs)
			}
			err := replicator.RestoreReplicas(t.Context(), request)[0]
			verifyErr := replicator.Local.VerifyReplica(environment.id)
			if !errors.Is(err, testCase.expectedErr) || (verifyErr == nil) != (err == nil) {
				t.Errorf("%s: sizeBytes=%d err=%v verifyErr=%v expectedErr=%v", name, sizeBytes, err, verifyErr, testCase.expectedErr)
			}
			environment.fetchCount.Store(0)
			if replicator.RestoreReplicas(t.Context(), request); err == nil && environment.fetchCount.Load() != 0 {
				t.Errorf("%s: sizeBytes=%d: a stored replica was fetched again", name, sizeBytes)
			}
		}
	}
}
