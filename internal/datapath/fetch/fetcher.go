package fetch

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Options are the dependencies of a Fetcher. Its functions run on a loop, and so must not block.
type Options struct {
	Network   *peer.Network
	Freshness *freshness.Tracker
	Gate      *admission.Gate
	// HasReplica reports whether this node has a replica of the video.
	HasReplica func(id videoid.ID) bool
	// IsDeleted reports whether a deletion of the video has been announced recently.
	IsDeleted     func(id videoid.ID) bool
	GetHeadLayout func() head.Layout
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Fetcher starts the fetches of one node. It is safe for concurrent use.
type Fetcher struct {
	options          Options
	ctx              context.Context
	budgets          [queueCount]memoryBudget
	batches          []batchSet           // By loop.
	beatenResolver   atomic.Pointer[call] // The latest argument of RecordBeatenResolver.
	backlogRefreshes *rate.Limiter
	buffers          buffer.Pool
	busySlots        *lru.Cache[uint64, clustermap.SlotSet] // By the hash of the video.

	extraShardBytes, shedCount prometheus.Counter
	headReadCounts             [headOutcomeCount]prometheus.Counter

	fetches, chunkCalls, shardMessages sync.Pool
}

// NewFetcher returns a Fetcher that works until ctx ends.
func NewFetcher(ctx context.Context, options Options) *Fetcher {
	fetcher := &Fetcher{options: options, ctx: ctx, backlogRefreshes: rate.NewLimiter(rate.Every(backlogRefreshInterval), 1)}
	fetcher.extraShardBytes = promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "coralreel_extra_shard_bytes_total",
		Help: "Shard bytes requested from other regions beyond a rebuild's minimum.",
	})
	fetcher.shedCount = promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "coralreel_shed_rebuilds_total", Help: "Rebuilds that admission control refused.",
	})
	headReads := promauto.With(options.Registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "coralreel_head_reads_total", Help: "Fetches of a range that a head covers, by the source that served them.",
	}, []string{"source"})
	fetcher.headReadCounts = [...]prometheus.Counter{
		headLocal: headReads.WithLabelValues("local"), headRemote: headReads.WithLabelValues("remote"), headMissed: headReads.WithLabelValues("stripe"),
	}
	fetcher.busySlots, _ = lru.New[uint64, clustermap.SlotSet](maxBusySlotsCount) // It fails only for a size below 1.
	fetcher.fetches.New = func() any { return newFetch(fetcher) }
	fetcher.chunkCalls.New = func() any { return new(chunkCall) }
	fetcher.shardMessages.New = func() any { return &shardMessage{fetcher: fetcher} }
	fetcher.batches = make([]batchSet, options.Network.GetLoops().GetMaxLoopCount())
	return fetcher
}

// Receiver takes the answer of a fetch.
type Receiver interface {
	// HandleAnswer runs exactly once, on the fetch's loop, and never inside a method of Fetcher or Handle. It takes over
	// the answer's references with Answer.MoveTo. The answer and the Handle are reused afterwards.
	HandleAnswer(loop *eventloop.Loop, answer *Answer)
}

// Handle controls a fetch, on its loop and until its answer.
type Handle interface {
	// AddWaiter tells the fetch of a further request that waits for it and is no batch read, with the fields of that request.
	AddWaiter(priority wire.Priority, isHot bool)
	// CancelFetch ends the fetch. Its answer still follows, and has context.Canceled unless it was complete.
	CancelFetch()
}

// StartFetch runs on loop. If a deletion must find the fetch in a table, the caller inserts it first.
func (fetcher *Fetcher) StartFetch(loop *eventloop.Loop, goal *Goal, receiver Receiver) Handle {
	fetch := fetcher.fetches.Get().(*Fetch)
	fetcher.options.Gate.CountRequest()
	fetch.loop = loop
	fetch.receiver = receiver
	fetch.isCanceled = false
	if fetch.isForViewer = goal.Role == RoleGateway && !goal.Request.IsBatch; fetch.isForViewer {
		fetcher.options.Gate.AddViewerFetches(1)
	}
	fetch.runCallerStep(func() {
		fetch.machine.resetGoal(loop.GetTime(), goal)
		fetch.advanceMachine()
	})
	return fetch
}
