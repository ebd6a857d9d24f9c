package fetch

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// round is what a machine knows of its node and of the cluster, until it retries.
type round struct {
	clusterMap *clustermap.Map
	codec      *erasure.Codec // That of the video's group, or nil if clusterMap lacks the group.
	self       clustermap.NodeIndex
	hasReplica bool
	headLayout head.Layout
	generation cache.Generation
}

// linkEstimate describes a read of a given size from one node.
type linkEstimate struct {
	roundTrip, usualLatency, latencyLimit time.Duration
}

// environment is the node's record of its peers and of its retry budget.
type environment interface {
	planEnvironment
	EstimateLink(node clustermap.NodeIndex, sizeBytes int64) linkEstimate
	// IsLinkMeasured reports whether the estimates for the region of node come from recent reads.
	IsLinkMeasured(node clustermap.NodeIndex) bool
	GetCrossRegionRoundTrip(group uint32) time.Duration
	// OpenBatch returns the time until the next batch leaves for this region, and for the others.
	OpenBatch() (localDelay, remoteDelay time.Duration)
	RecordResponse(node clustermap.NodeIndex, isLate bool)
	RecordFailedRead(node clustermap.NodeIndex)
	// RecordBeatenResolver takes a resolver that was asked at sentAt, and has lost against the hedge of a local start.
	RecordBeatenResolver(node clustermap.NodeIndex, sentAt time.Duration)
	// GetResolverHealth is GetHealth, except that such a resolver is suspect while it sends nothing. That hedge can
	// precede the verdict of a ping.
	GetResolverHealth(node clustermap.NodeIndex) health.State
	// LacksCores reports whether this node refuses any work for that reason.
	LacksCores() bool
	// RefundRetry returns the token of a hedge that has delivered, so that one slow peer never exhausts the budget.
	RefundRetry()
	// HasDiskBacklogs is false if GetDiskBacklog is 0 for every node.
	HasDiskBacklogs() bool
	// RefreshDiskBacklogs asks the holders of slots for their backlogs, unless this node has just done that.
	RefreshDiskBacklogs(slots []clustermap.Slot) (hasAsked bool)
	// RecordBusySlots sets the result of GetBusySlots for the later ranges of a view.
	RecordBusySlots(id *videoid.ID, slots clustermap.SlotSet)
	GetBusySlots(id *videoid.ID) clustermap.SlotSet
	CountDiskRefusal()
}

// driver performs the I/O of a Machine. No method blocks, or calls the machine before it returns.
type driver interface {
	environment

	// BeginRound fails if the video must not be read any more.
	BeginRound() (round, error)
	// StartChunkRead leads to applyChunks with tag, unless the call is abandoned. It copies request.
	StartChunkRead(tag int, node clustermap.NodeIndex, request *wire.ReadChunksRequest, options peer.Options)
	// StartShardRead is StartChunkRead for applyShards.
	StartShardRead(tag int, node clustermap.NodeIndex, request *wire.ReadShardsRequest, options peer.Options)
	// AddToBatch is StartShardRead in the next batch's message to node.
	AddToBatch(tag int, node clustermap.NodeIndex, request *wire.ReadShardsRequest)
	// AbandonCalls discards the replies to all calls so far. It cancels them after the calls that follow in the same
	// step, so that a resolver which is asked again continues its rebuild.
	AbandonCalls()
	// StartInspection leads to applyInspection.
	StartInspection()
	// StartVerification runs verifyBytes, on any goroutine, and then applyVerification. The machine gets no other
	// input meanwhile, except addWaiter and applyInspection.
	StartVerification()

	// ReserveMemory moves the reservation of the first chunk to queue. Unless that is granted, applyGrant follows.
	ReserveMemory(queue memoryQueue) (isGranted bool)
	// AdmitColdView is that of admission.Gate.
	AdmitColdView(class workclass.Class) bool
	// ReserveBytes is the admission of a transfer between regions. Unless it is granted, applyGrant follows.
	ReserveBytes(operation admission.Operation) (isGranted bool)
	// ReleaseBytes ends that transfer or its wait.
	ReleaseBytes(err error)

	ReportWrongReplica(node clustermap.NodeIndex)
	ReportWrongHead(node clustermap.NodeIndex, slot int)
	ReportWrongShard(wrong erasure.BadShard)
}
