// Package datapath assembles one node's protocols over a store, a map source and a transport. It
// opens no socket and no file, so the same assembly runs in a process and in the simulation.
package datapath

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/deletion"
	"github.com/coralreel/coralreel/internal/datapath/failurelog"
	"github.com/coralreel/coralreel/internal/datapath/fetch"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/read"
	"github.com/coralreel/coralreel/internal/datapath/rebuild"
	"github.com/coralreel/coralreel/internal/datapath/repair"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/datapath/tiering/demotion"
	"github.com/coralreel/coralreel/internal/datapath/tiering/heatreport"
	"github.com/coralreel/coralreel/internal/datapath/tiering/heattracker"
	"github.com/coralreel/coralreel/internal/datapath/tiering/pinstore"
	"github.com/coralreel/coralreel/internal/datapath/tiering/promotion"
	"github.com/coralreel/coralreel/internal/datapath/upload"
	"github.com/coralreel/coralreel/internal/datapath/visibilitystore"
	"github.com/coralreel/coralreel/internal/platform/clock"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Options are the dependencies and the settings of a Node.
type Options struct {
	Name           string
	Store          blobstore.Store
	Maps           peer.MapSource
	Caller         rpc.Directory
	Loops          *eventloop.Group
	Signer         *videoid.Signer
	ReportMoveEnds func(ends []placement.MoveEnd)
	Clock          clock.Clock
	// GetDurableEpoch is as in localstore.Options.
	GetDurableEpoch func() clustermap.Epoch
	// GetConfirmedEpoch is as in repair.Options.
	GetConfirmedEpoch func() clustermap.Epoch
	// CheckFence, if set, fails while this process is not the one at the node's address. Every cache hit calls it.
	CheckFence func() error
	// Gate takes the samples of Loops. If it is nil, nothing is refused for a lack of cores.
	Gate *admission.Gate
	// GetSchedulingDelay returns how long runnable work waits for a core.
	GetSchedulingDelay func() time.Duration

	HalfLife             time.Duration
	MaxStorageRatio      float64
	CacheBytes           int64
	RepairBytesPerSecond int64
	ScrubInterval        time.Duration
	HeadLayout           head.Layout

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Node is the data path of one node. Its Handle methods take the events of its dependencies.
type Node struct {
	Network    *peer.Network
	Local      *localstore.Store
	Pins       *pinstore.Store
	Visibility *visibilitystore.Store
	Heat       *heattracker.Tracker
	Demoter    *demotion.Demoter
	Promoter   *promotion.Promoter
	Cache      *cache.Cache
	Gate       *admission.Gate
	*read.Reader

	ctx         context.Context
	failures    *failurelog.Log
	feed        *deletion.Feed
	lookups     *deletion.Lookups
	resolver    *rebuild.Resolver
	uploader    *upload.Uploader
	uploadCount atomic.Int64
	reporter    *heatreport.Reporter
	repairer    *repair.Repairer
}

// Open assembles a Node that works until ctx ends.
func Open(ctx context.Context, options Options) (*Node, error) {
	clusterMap := options.Maps.GetMap()
	self, isMember := clusterMap.FindNode(options.Name)
	if !isMember {
		return nil, fmt.Errorf("node name=%q is not in the cluster map", options.Name)
	}
	network := peer.NewNetwork(ctx, self, options.Maps, options.Caller)
	network.SetLoops(options.Loops)
	node := &Node{Network: network, ctx: ctx, failures: failurelog.New(options.Logger, options.Registerer)}
	if options.CheckFence == nil {
		options.CheckFence = func() error { return nil }
	}
	tracker := freshness.NewTracker()
	node.feed = deletion.NewFeed(deletion.Options{
		Network: network, Freshness: tracker, Store: node.storeAnnouncedTombstones, Clock: options.Clock,
		Purge:        func(id videoid.ID) { node.resolver.DropRebuilt(id); node.PurgeVideo(id) },
		MergeRecords: func(records []visibility.Record) { node.Visibility.MergeAnnounced(records) },
		OnGap:        func() { node.repairer.RequestSync() },
	})
	var err error
	if node.Local, err = localstore.Open(localstore.Options{
		Blobs: options.Store, Network: network, Clock: options.Clock, Logger: options.Logger, HeadLayout: options.HeadLayout,
		OnDeletion:      func(ids []videoid.ID) { node.feed.Publish(ids) },
		CheckFence:      options.CheckFence,
		GetDurableEpoch: options.GetDurableEpoch, OnRelease: node.dropRebuilt,
		OnSuperseded:        func() { node.Visibility.HandleLostVotes(); node.feed.MarkDataStale() },
		GetVisibility:       func(id videoid.ID) visibility.Record { return node.Visibility.GetRecord(id) },
		GetVisibilityDigest: func(group uint32) wire.Digest { return node.Visibility.GetDigest(group) },
		GetPinDigest:        func(group uint32) wire.Digest { return node.Pins.GetDigest(group) },
		AreRecordsCurrent:   func(group uint32) bool { return !tracker.IsBehind() && tracker.AreRecordsCurrent(group) },
		ListVisibility: func(group uint32, after videoid.ID, maxCount int) []visibility.Record {
			return node.Visibility.ListRecords(group, after, maxCount)
		},
	}); err != nil {
		return nil, err
	}
	node.Visibility = visibilitystore.Open(visibilitystore.Options{
		Network: network, Local: node.Local, Clock: options.Clock, Logger: options.Logger, Registerer: options.Registerer,
		PublishRecords: node.feed.PublishRecords, AnnounceRecords: node.feed.AnnounceRecords, RequestSync: func() { node.repairer.RequestSync() },
	})
	promauto.With(options.Registerer).NewGaugeFunc(
		prometheus.GaugeOpts{Name: "coralreel_staged_uploads", Help: "Uploads with chunks on this node that are neither sealed nor expired."},
		func() float64 { return float64(node.Local.CountUploads()) })
	if node.Cache, err = cache.New(options.CacheBytes); err != nil {
		return nil, err
	}
	promauto.With(options.Registerer).NewGaugeFunc(
		prometheus.GaugeOpts{Name: "coralreel_cache_used_bytes", Help: "Memory of the cached chunks, with their overhead."},
		func() float64 { return float64(node.Cache.GetUsedBytes()) })
	node.Gate = cmp.Or(options.Gate, admission.NewGate())
	node.Gate.RegisterMetrics(options.Registerer)
	fetcher := fetch.NewFetcher(ctx, fetch.Options{
		Network: network, Freshness: tracker, Gate: node.Gate, HasReplica: node.Local.HasReplica, IsDeleted: node.feed.IsDeleted,
		GetHeadLayout: node.Local.GetHeadLayout, Logger: options.Logger, Registerer: options.Registerer,
	})
	node.lookups = deletion.NewLookups(deletion.LookupOptions{
		Feed: node.feed, Cache: node.Cache, IsDiskOutdated: node.Local.Sequences.IsOutdated, Registerer: options.Registerer,
		CheckOwnSequence: node.Local.CheckOwnSequence,
		CheckRecords:     func(ctx context.Context, id videoid.ID) error { return node.CheckRecords(ctx, id) },
	})
	node.Reader = read.NewReader(ctx, read.Options{
		Network: network, Cache: node.Cache, Fetcher: fetcher,
		HasReplica: node.Local.HasReplica, CheckServable: node.checkServable, CheckFence: options.CheckFence,
		Freshness: tracker, AwaitEvidence: node.lookups.AwaitEvidence,
	})
	node.resolver = rebuild.NewResolver(ctx, rebuild.Options{
		Network: network, Local: node.Local, Cache: node.Cache, Fetcher: fetcher, Gate: node.Gate,
		ServeChild: node.ServeChild, IsDeleted: node.feed.IsDeleted, Freshness: tracker, Registerer: options.Registerer,
	})
	if node.uploader, err = upload.NewUploader(upload.Options{Network: network, Local: node.Local, Signer: options.Signer, Failures: node.failures}); err != nil {
		return nil, err
	}
	node.Gate.StartPacing(options.GetSchedulingDelay)
	pacer := admission.NewPacer(workclass.Background, options.GetSchedulingDelay)
	node.Pins = pinstore.Open(pinstore.Options{
		Network: network, Local: node.Local, Clock: options.Clock, HalfLife: options.HalfLife, Logger: options.Logger,
	})
	node.Heat = heattracker.Open(heattracker.Options{
		Network: network, Local: node.Local, Pins: node.Pins, Logger: options.Logger,
		HalfLife: options.HalfLife, BatchLeadTime: demotion.GetBatchLeadTime(options.HalfLife),
		MaxStorageRatio: options.MaxStorageRatio,
	})
	replicator := replicate.NewReplicator(replicate.Options{
		Network: network, Local: node.Local, Reader: node.Reader, Resolver: node.resolver, Logger: options.Logger, Registerer: options.Registerer,
		IsDemotedSince: node.Pins.IsDemotedSince, RepeatDemotion: node.Heat.RepeatDemotion,
	})
	node.Promoter = promotion.NewPromoter(ctx, promotion.Options{
		Network: network, Local: node.Local, Heat: node.Heat, Pins: node.Pins, Replicator: replicator, Failures: node.failures,
		WaitForRepairBudget: func(ctx context.Context, sizeBytes int64) { node.repairer.WaitForWriteBudget(ctx, sizeBytes) },
	})
	node.Demoter = demotion.NewDemoter(ctx, demotion.Options{
		Network: network, Local: node.Local, Heat: node.Heat, Pins: node.Pins, Pacer: pacer, DropRebuilt: node.resolver.DropRebuilt, Failures: node.failures,
		HandOffReplicas: node.Promoter.HandOffReplicas, Logger: options.Logger, Registerer: options.Registerer,
	})
	node.reporter = heatreport.NewReporter(network, node.Promoter.RecordHeat)
	node.repairer = repair.NewRepairer(repair.Options{
		Network: network, Local: node.Local, Pins: node.Pins, Visibility: node.Visibility, Replicator: replicator, Pacer: pacer, ReportMoveEnds: options.ReportMoveEnds,
		HasMemoryShortage: node.Gate.HasMemoryShortage,
		BytesPerSecond:    options.RepairBytesPerSecond, ScrubInterval: options.ScrubInterval, GetConfirmedEpoch: options.GetConfirmedEpoch,
		Freshness: tracker, Logger: options.Logger, Registerer: options.Registerer,
	})
	peer.HandleOnLoop(network, wire.Ping, node.handlePing)
	peer.Handle(network, wire.VerifyReplicas, node.handleVerifyReplicas)
	node.closeCacheIfExcluded()
	node.announceReplayedTombstones()
	return node, nil
}

// Run runs the background loops until the node's context ends.
func (node *Node) Run() {
	var loops sync.WaitGroup
	loops.Go(func() { node.resolver.Run(node.ctx) })
	loops.Go(func() { node.uploader.RetryAborts(node.ctx) })
	loops.Go(node.Demoter.Run)
	loops.Go(node.Promoter.Run)
	loops.Go(func() { node.Pins.Run(node.ctx) })
	loops.Go(func() { node.Visibility.Run(node.ctx) })
	loops.Go(func() { node.Heat.Run(node.ctx) })
	loops.Go(func() { node.feed.Run(node.ctx) })
	loops.Go(func() { node.lookups.Run(node.ctx) })
	loops.Go(func() { node.repairer.Run(node.ctx) })
	loops.Go(func() { node.reporter.Run(node.ctx, policy.GetReportInterval(node.Heat.HalfLife)) })
	loops.Go(func() { node.Network.WatchRegions(node.ctx) })
	loops.Go(func() { wait.RunOnTicks(node.ctx, time.Second, node.Local.ExpireUploads) })
	loops.Go(func() { wait.RunOnTicks(node.ctx, time.Second, node.Local.RetryFailedUpdates) })
	loops.Go(func() { wait.RunOnTicks(node.ctx, cache.ExpiryInterval, node.Cache.ExpireNextPartition) })
	loops.Wait()
}

// SetRepairRate replaces Options.RepairBytesPerSecond.
func (node *Node) SetRepairRate(bytesPerSecond int64) { node.repairer.SetRate(bytesPerSecond) }

// GetHeadLayout returns the layout of the heads that this node writes and reads. It takes no lock.
func (node *Node) GetHeadLayout() head.Layout { return node.Local.GetHeadLayout() }

// SetScrubInterval replaces Options.ScrubInterval.
func (node *Node) SetScrubInterval(interval time.Duration) { node.repairer.SetScrubInterval(interval) }

// HandleMapChange must be called after each new map is installed.
func (node *Node) HandleMapChange(previous *clustermap.Map) {
	view := node.Network.GetView()
	node.closeCacheIfExcluded() // FollowMap may wait for a disk.
	node.Local.Groups.FollowMap(view)
	node.feed.HandleMapChange()
	// Most changes to a large cluster concern other cells.
	if slices.ContainsFunc(view.GetNodeGroups(view.Self), func(group uint32) bool {
		return int(group) >= len(previous.Groups) || view.Groups[group].Version != previous.Groups[group].Version ||
			!slices.Equal(view.Groups[group].Slots, previous.Groups[group].Slots)
	}) || len(view.GetNodeGroups(view.Self)) != len(previous.GetNodeGroups(view.Self)) {
		node.feed.StoreLoggedRecords() // Guard: NewCandidateMergesLog.
		node.repairer.RequestSync()
	}
}

// HandleRecovery must be called when a peer answers again. Either side may have missed writes.
func (node *Node) HandleRecovery(name string) {
	view := node.Network.GetView()
	if other, isNode := view.FindNode(name); isNode && view.Nodes[other].Cell == view.Nodes[view.Self].Cell {
		node.repairer.RequestSync()
	}
	node.Network.RequestSync(name)
	node.feed.HandleRecovery()
}

// HandleLoss must be called with what the store reports as lost.
func (node *Node) HandleLoss(keys []blobstore.Key) {
	node.Local.HandleLoss(keys)
	if keys == nil {
		node.Visibility.HandleVolumeLoss()
	}
	node.repairer.RequestSync()
}

// HandleVolumeChange must be called when the store reports that a volume has returned to service.
func (node *Node) HandleVolumeChange() {
	node.Local.HandleVolumeChange()
	node.announceReplayedTombstones()
	node.repairer.RequestSync()
}

func (node *Node) handlePing(loop *eventloop.Loop, served *peer.Served[wire.PingRequest, wire.PingResponse]) {
	response := &wire.PingResponse{}
	if served.Request.RequestsSync {
		node.repairer.RequestSync()
	}
	if served.Request.ChecksDisks {
		response.DiskStatus = wire.GetStatus(cmp.Or(node.Local.CheckWritable(), node.Network.GetView().CheckIdentity()))
	}
	served.SendResponse(loop, response, nil)
}

// announceReplayedTombstones repeats the deletions whose announcements a crash may have lost.
func (node *Node) announceReplayedTombstones() {
	node.feed.Publish(node.Local.Blobs.ListReplayedTombstones())
}

// storeAnnouncedTombstones persists the deletions that concern this node. Repair covers a failure.
func (node *Node) storeAnnouncedTombstones(ids []videoid.ID) {
	view := node.Network.GetView()
	node.Local.PutAnnouncedTombstones(slices.DeleteFunc(ids, func(id videoid.ID) bool {
		if view.HoldsSlotIn(id.GetGroup(), view.GetAllSlots(id.GetGroup())) {
			return false
		}
		entry, _ := node.Local.Blobs.GetEntry(id)
		return !localstore.HasLiveRecord(entry)
	}))
}

func (node *Node) dropRebuilt(ids []videoid.ID) {
	for _, id := range ids {
		node.resolver.DropRebuilt(id)
	}
}

// CheckNotDeleted returns videoid.ErrDeleted if this node has recently received the video's deletion.
func (node *Node) CheckNotDeleted(id videoid.ID) error {
	if node.feed.IsDeleted(id) {
		return videoid.ErrDeleted
	}
	return nil
}

// RecordRead counts a read toward the video's heat.
func (node *Node) RecordRead(id videoid.ID, start, end int64) {
	node.reporter.RecordRead(id, start, end)
}

// Upload stores body, and returns its ID once it is durable.
func (node *Node) Upload(ctx context.Context, body io.Reader, mediaType videoid.MediaType) (videoid.ID, error) {
	return node.UploadRecorded(ctx, body, mediaType, nil)
}

// UploadRecorded is upload.Uploader.UploadRecorded.
func (node *Node) UploadRecorded(ctx context.Context, body io.Reader, mediaType videoid.MediaType, recordID func(videoid.ID) error) (videoid.ID, error) {
	if err := node.CheckMembership(); err != nil {
		return videoid.ID{}, err
	}
	node.uploadCount.Add(1)
	pacedBody, finishUpload := node.Gate.PaceUpload(ctx, body)
	defer finishUpload()
	return node.uploader.UploadRecorded(ctx, pacedBody, mediaType, recordID)
}

// DeleteUnrevealed is upload.Uploader.DeleteUnrevealed.
func (node *Node) DeleteUnrevealed(ctx context.Context, ids []videoid.ID) []videoid.ID {
	return node.uploader.DeleteUnrevealed(ctx, ids)
}

// GetUploadCount returns the number of uploads that this node has begun as their gateway.
func (node *Node) GetUploadCount() int64 { return node.uploadCount.Load() }

// Delete returns once the video's tombstone is durable.
func (node *Node) Delete(ctx context.Context, id videoid.ID) error {
	return node.runDelete(ctx, id, node.feed.Delete)
}

func (node *Node) runDelete(ctx context.Context, id videoid.ID, deleteVideo func(context.Context, videoid.ID) error) error {
	if err := node.CheckMembership(); err != nil {
		return err
	}
	err := deleteVideo(ctx, id)
	node.failures.RecordFailure(failurelog.Delete, err)
	return err
}
