package policysim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/policy"
)

// The dimensions of a compressed trace: 3,000 videos and 60 half-lives.
const (
	compressedDuration      = 5 * day
	compressedReadCount     = 40_000
	compressedReadsPerVideo = 200
	compressedSizeDivisor   = 1000
)

// GenerateCompressedTrace returns a small trace that a cluster with the given
// half-life can run in real time. Times are compressed by the ratio of halfLife
// to the default, and sizes by 1,000. The trace has no warm-up and no deletions,
// and its initial library was uploaded just before its start.
func GenerateCompressedTrace(workloadName string, seed uint64, halfLife time.Duration) (*Trace, error) {
	workload, err := NewWorkload(workloadName, seed, compressedReadCount)
	if err != nil {
		return nil, err
	}
	workload.DayCount, workload.ReadsPerVideo = int(compressedDuration/day), compressedReadsPerVideo
	source, err := GenerateTrace(workload, policy.DefaultHalfLife)
	if err != nil {
		return nil, err
	}
	trace := &Trace{HalfLife: halfLife}
	compressTime := func(offset time.Duration) time.Duration {
		return time.Duration(float64(offset) / float64(source.GetStepDuration()) * float64(trace.GetStepDuration()))
	}
	for _, video := range source.Videos {
		trace.Videos = append(trace.Videos, Video{SizeBytes: video.SizeBytes / compressedSizeDivisor, CreatedAt: max(-1, compressTime(video.CreatedAt))})
	}
	var steps []*Step
	for step := range source.Steps {
		if step.Start >= compressedDuration {
			break
		}
		compressed := &Step{Start: compressTime(step.Start), Uploads: slices.Clone(step.Uploads), Reads: slices.Clone(step.Reads)}
		for index := range compressed.Reads {
			compressed.Reads[index].Time = compressTime(compressed.Reads[index].Time)
		}
		steps = append(steps, compressed)
	}
	trace.Duration, trace.Steps = compressTime(compressedDuration), slices.Values(steps)
	return trace, nil
}

// PredictCounters returns the counters of a cluster that runs trace without a
// memory cache and with fast-tier capacity to spare. It ignores options.BudgetShare.
func PredictCounters(ctx context.Context, trace *Trace, options Options) (Counters, error) {
	options = options.withDefaults()
	options.BudgetShare = unlimitedBudgetShare
	report, err := simulateVariants(ctx, trace, options, []variant{newProductionVariant(trace, options)})
	if err != nil {
		return Counters{}, fmt.Errorf("predict counters: %w", err)
	}
	return report.Policies[0].Counters, nil
}
