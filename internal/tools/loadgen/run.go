package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/retrybudget"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	// The in-flight limits bound memory and file descriptors under overload. An attempt holds its buffers,
	// and for a real-size video also megabytes of socket buffers.
	maxSmallInFlightCount = 8192
	maxRealInFlightCount  = 1024
	// dispatchInterval is the shortest sleep of the dispatcher; requests due within it go out together.
	dispatchInterval   = 200 * time.Microsecond
	maxRecentCount     = 1 << 20
	smallVideoTimeout  = 5 * time.Second
	realVideoTimeout   = 30 * time.Second
	maxLateStartLength = time.Second
)

// Options describes one instance's part in a run.
type Options struct {
	Target   Target
	Library  *Library
	Workload Workload
	Shard    Shard
	// StartAt is when the warm-up starts; zero means now. It also seeds the drift and the choice of viral
	// videos, so all instances of a run need the same value, and every run reads different videos.
	StartAt time.Time
	// Fault, if not nil, fails the busiest node at the start of the second window.
	Fault  *Fault
	Logger *slog.Logger
}

// run is the state of one call to Run.
type run struct {
	Options
	client           *client
	admin            *adminClient
	meter            *meter
	recorder         *recorder
	recentUploads    recentUploads
	startTime        time.Duration // client.getElapsed() at the start of the warm-up
	timeout          time.Duration
	inFlight         sync.WaitGroup
	maxInFlightCount int64
	inFlightCount    atomic.Int64
	retryCount       atomic.Uint64
	retries          retrybudget.Budget
	pageNodeCount    atomic.Uint64 // the sum of the distinct nodes of each feedPage
	traceSampling    int           // one read in this many is traced, or none if it is 0
	victim           atomic.Pointer[victim]
	senders          sync.Pool // of *sender
	result           Result
}

// Run sends the workload and measures it. Failed requests are part of the result, not errors.
func Run(ctx context.Context, options Options) (*Result, error) {
	r, err := newRun(options)
	if err != nil {
		return nil, err
	}
	defer r.client.closeConnections()
	defer r.admin.httpClient.CloseIdleConnections()

	runSeed := uint64(cmp.Or(options.StartAt, time.Now()).UnixNano())
	requests := newSchedule(r.Workload, r.Library, r.locateClientRegions(), r.Shard.Count, runSeed, rand.Uint64())
	if err := r.demoteViralVideos(ctx, requests.viral); err != nil {
		return nil, err
	}
	if r.Workload.IsRouted {
		if err := r.loadRoutes(ctx); err != nil {
			return nil, err
		}
	}
	r.client.openConnections(r.Workload.estimateInFlightCount() / float64(r.Shard.Count))
	sampledAt := time.Now()
	r.meter.sampleProcesses(ctx, "")
	r.result.SampleLead, r.result.IsPartial = r.computeSampleLead(time.Since(sampledAt)), !options.StartAt.IsZero()
	r.result.StartAt = cmp.Or(options.StartAt, time.Now().Add(max(0, r.result.SampleLead-r.Workload.WarmUp)))
	if r.Workload.needsPlayURLs() && options.StartAt.IsZero() {
		r.result.StartAt = r.result.StartAt.Add(playURLLead)
	}
	r.startTime = r.result.StartAt.Sub(r.client.createdAt)
	r.Logger.Info("run", "workload", r.Workload.Pattern, "rate", r.Workload.Rate, "warm_up", r.Workload.WarmUp, "duration", r.Workload.Duration)

	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return r.dispatchRequests(groupContext, requests) })
	group.Go(func() error { return r.observeServers(groupContext, requests.hotSet) })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	r.inFlight.Wait()
	return r.collectResult(), nil
}

func newRun(options Options) (*run, error) {
	if err := options.Workload.Validate(options.Library.GetShape()); err != nil {
		return nil, err
	}
	if options.Fault != nil && (options.Workload.Duration <= WindowLength || options.Workload.WarmUp <= 0) {
		return nil, fmt.Errorf("a fault needs a warm-up and a duration above %s: warmUp=%s duration=%s",
			WindowLength, options.Workload.WarmUp, options.Workload.Duration)
	}
	if !options.StartAt.IsZero() && time.Since(options.StartAt) > maxLateStartLength {
		return nil, fmt.Errorf("startAt=%s has passed: now=%s", options.StartAt.Format(time.RFC3339), time.Now().Format(time.RFC3339))
	}
	c, err := newClient(options.Target, options.Library)
	if err != nil {
		return nil, err
	}
	r := &run{Options: options, client: c, admin: newAdminClient(options.Target), timeout: getRequestTimeout(options.Library.Size), maxInFlightCount: maxSmallInFlightCount}
	if options.Library.Size == SizeReal {
		r.maxInFlightCount = maxRealInFlightCount
	}
	c.isPlain = c.isPlain || options.Workload.IsPlain || options.Workload.HasRetries
	if options.Workload.HasRetries {
		r.maxInFlightCount = maxRetryingInFlightCount
		c.enableImmediateDials()
	}
	if options.Target.Protocol == nil {
		r.traceSampling = min(1+int(options.Workload.getReadRate()+options.Workload.Viral.Rate)/tracedReadRate, maxTraceSampling)
	}
	r.meter = newMeter(r.admin, options.Target.ProcessIDs, options.Shard)
	r.recorder = newRecorder(options.Workload, len(c.regions))
	recentCount := options.Workload.getUploadRate() / float64(options.Shard.Count) * recentUploadAge.Seconds()
	r.recentUploads.capacity = min(int(recentCount)+1, maxRecentCount)
	return r, nil
}

func getRequestTimeout(size SizeClass) time.Duration {
	if size == SizeReal {
		return realVideoTimeout
	}
	return smallVideoTimeout
}

// locateClientRegions numbers the cluster's regions in the order of their names.
func (r *run) locateClientRegions() (regions clientRegions) {
	var names []string
	for _, node := range r.Target.Nodes {
		names = append(names, node.Region)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	for _, region := range r.client.regions {
		regions.clusterIndexes = append(regions.clusterIndexes, slices.Index(names, region.name))
	}
	regions.clusterCount = len(names)
	return regions
}

// demoteViralVideos makes sure that the viral videos start cold, whatever earlier runs did to them.
func (r *run) demoteViralVideos(ctx context.Context, videos []Video) error {
	if r.Shard.Index != 0 || len(r.admin.nodes) == 0 {
		return nil
	}
	for index := range videos {
		current, err := r.admin.getPlacement(ctx, &videos[index])
		if err == nil && current.Tier != "cold" {
			err = r.admin.demoteVideo(ctx, &videos[index])
		}
		if err != nil { // expected with a region down, where the run is still of interest
			r.Logger.Warn("the viral video may not start cold", "error", err)
		}
	}
	return ctx.Err()
}

// sleepUntil takes an offset from the start of the warm-up.
func (r *run) sleepUntil(ctx context.Context, offset time.Duration) error {
	wait.Sleep(ctx, r.startTime+offset-r.client.getElapsed())
	return ctx.Err()
}

// dispatchRequests starts each request at its scheduled time, and never waits for a response.
func (r *run) dispatchRequests(ctx context.Context, requests *schedule) error {
	pace, err := newPacer()
	if err != nil {
		return err
	}
	defer func() { _ = pace.closePipe() }()
	drawArrival := requests.drawArrival
	if r.Workload.needsPlayURLs() {
		drawArrival = (&steeredSchedule{schedule: requests, run: r, openPages: make([]*feedPage, len(r.client.regions))}).drawArrival
	}
	for request, ok := drawArrival(); ok; request, ok = drawArrival() {
		lag := r.client.getElapsed() - r.startTime - request.offset
		if lag < 0 {
			if !wait.Sleep(ctx, max(-lag, dispatchInterval)) {
				return ctx.Err()
			}
		}
		if lag > 2*r.timeout {
			return fmt.Errorf("the generator cannot even draw a schedule at rate=%g: lag=%s", r.Workload.Rate, lag)
		}
		if lag > r.timeout/2 || r.inFlightCount.Load() >= r.maxInFlightCount {
			r.recorder.recordRequest(request, measurement{lag: lag, err: errNotSent})
			request.play.endRead()
			continue
		}
		r.inFlightCount.Add(1)
		r.inFlight.Add(1)
		go r.prepareSender(request).sendFunction()
		if err := cmp.Or(pace.countRequest(), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) collectResult() *Result {
	result := &r.result
	result.Workload, result.Size, result.Library, result.InstanceCount = r.Workload, r.Library.Size.String(), r.Library.GetShape(), 1
	result.Series, result.Failures = r.recorder.listSeries(r.client.regions), r.recorder.failures
	result.Processes, result.UnsampledProcesses = r.meter.usage, slices.Sorted(maps.Keys(r.meter.missedNames))
	result.Client.Lag, result.Client.NotFoundCount = r.recorder.lag, r.recorder.notFoundCount
	result.Client.WrongResponseCount = r.client.wrongResponseCount.Load()
	result.Client.RetryCount, result.Seconds = r.retryCount.Load(), r.recorder.seconds
	result.Summary = Summarize(result)
	return result
}
