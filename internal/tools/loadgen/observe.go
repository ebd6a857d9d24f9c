package loadgen

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
)

const (
	placementConcurrency = 16
	maxClockSkew         = 500 * time.Millisecond // between the instances of a run
)

// Fault fails one node.
type Fault struct {
	Name   string
	Inject func(ctx context.Context, nodeName string) error
}

// victim is the node chosen for the fault, with the hot videos that had a replica on it.
type victim struct {
	node         Node
	videoIndexes map[uint64]bool
}

// hasReplica ignores other regions, whose reads never reach the node.
func (v *victim) hasReplica(regionName string, video *Video) bool {
	return v != nil && v.node.Region == regionName && v.videoIndexes[video.Index]
}

// observeServers samples usage at every window boundary, and injects the fault.
func (r *run) observeServers(ctx context.Context, set *hotSet) error {
	if r.Fault != nil {
		if err := r.selectVictim(ctx, set); err != nil {
			return fmt.Errorf("select the node for fault=%s: %w", r.Fault.Name, err)
		}
	}
	if err := r.sleepUntil(ctx, r.Workload.WarmUp-r.result.SampleLead); err != nil {
		return err
	}
	startStatistics := r.getClientStatistics()
	if r.Workload.WarmUp == 0 { // Requests that ran before this goroutine belong to the measurement.
		startStatistics = ClientStatistics{CPUSeconds: startStatistics.CPUSeconds, DialCount: startStatistics.DialCount}
	}
	var steal stealMeter
	steal.measureShare()
	r.meter.sampleProcesses(ctx, "")
	r.meter.resetUsage()
	var failedName string
	for offset := time.Duration(0); offset < r.Workload.Duration; {
		offset = min(offset+WindowLength, r.Workload.Duration)
		if err := r.sleepUntil(ctx, r.Workload.WarmUp+offset); err != nil {
			return err
		}
		r.result.Client = r.getClientStatistics()
		r.result.StealShares = append(r.result.StealShares, steal.measureShare())
		r.meter.sampleProcesses(ctx, failedName) // just before the fault, so the victim's CPU time counts
		if r.Fault != nil && offset == WindowLength {
			failedName = r.victim.Load().node.Name
			if err := r.Fault.Inject(ctx, failedName); err != nil {
				return fmt.Errorf("inject fault=%s: node=%s: %w", r.Fault.Name, failedName, err)
			}
			r.result.Fault = &FaultRecord{Name: r.Fault.Name, Node: failedName, WindowIndex: 1, HeldVideoCount: len(r.victim.Load().videoIndexes)}
			r.Logger.Info("fault", "action", r.Fault.Name, "node", failedName)
		}
	}
	r.result.Client.addMeasuredCounts(&startStatistics, -1)
	return nil
}

// computeSampleLead returns how long before the measured interval its first sample starts. A viral video
// is rebuilt in the interval's first milliseconds, so that sample must have ended by then on every instance.
func (r *run) computeSampleLead(sampleLength time.Duration) time.Duration {
	if r.Workload.Viral.Rate == 0 {
		return 0
	}
	return max(0, 2*sampleLength+maxClockSkew-r.Workload.GetViralDelay())
}

func (r *run) getClientStatistics() ClientStatistics {
	usage, _ := readProcessUsage(os.Getpid()) // zero on a system without /proc
	return ClientStatistics{
		Completed:      r.recorder.getCompletedWork(),
		CPUSeconds:     usage.CPUSeconds,
		FailoverCount:  r.client.failoverCount.Load(),
		HedgeCount:     r.client.hedgeCount.Load(),
		LostHedgeCount: r.client.lostHedgeCount.Load(),
		RedirectCount:  r.client.redirectCount.Load(),
		DialCount:      uint64(r.client.connectionCounts.dialCount.Load()),
		PageNodeCount:  r.pageNodeCount.Load(),
		ProbeCount:     r.client.probeCount.Load(),
	}
}

// selectVictim runs at three quarters of the warm-up, when the hot set has been promoted, so that its
// placement queries stay out of the measured cost.
func (r *run) selectVictim(ctx context.Context, set *hotSet) error {
	if err := r.sleepUntil(ctx, r.Workload.WarmUp*3/4); err != nil {
		return err
	}
	r.meter.sampleProcesses(ctx, "")
	node, ok := r.meter.findBusiestNode()
	if !ok {
		return errors.New("no node answers /metrics")
	}
	var hotVideos []Video
	for rank := range set.initial {
		if video, isHot := set.getVideo(rank, (r.Workload.WarmUp + WindowLength).Seconds(), 1); isHot {
			hotVideos = append(hotVideos, *video)
		}
	}
	var mutex sync.Mutex
	selected := &victim{node: node, videoIndexes: map[uint64]bool{}}
	batch := Batch{Concurrency: placementConcurrency + len(hotVideos)/10, Logger: r.Logger}
	err := batch.forEachVideo(ctx, "locate hot videos", hotVideos, func(ctx context.Context, video *Video) error {
		return retryTransient(ctx, func() error {
			current, err := r.admin.getPlacement(ctx, video)
			mutex.Lock()
			defer mutex.Unlock()
			for _, replica := range current.Replicas {
				if replica.Node == node.Name {
					selected.videoIndexes[video.Index] = true
				}
			}
			return err
		})
	})
	r.victim.Store(selected)
	return err
}
