package policysim

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/policy"
)

// productionPolicy drives a policy.Engine as the replica holders of one region do.
type productionPolicy struct {
	ledger         *ledger
	region         int
	engine         *policy.Engine
	reportInterval time.Duration
	replicas       *recencyLists   // one list: the videos with replicas
	storedAt       []time.Duration // by video
	// The reads that the gateways will report at reportAt.
	pendingViews  []float64 // by video
	pendingVideos []VideoIndex
	reportAt      time.Duration
}

func newProductionPolicy(ledger *ledger, region int, trace *Trace, options Options) *productionPolicy {
	config := policy.Config{HalfLife: trace.HalfLife, Prices: options.Prices}
	return &productionPolicy{
		ledger:         ledger,
		region:         region,
		engine:         policy.NewEngine(config, convertOffset(0)),
		reportInterval: policy.GetReportInterval(trace.HalfLife),
		replicas:       newRecencyLists(ledger, 1),
		storedAt:       make([]time.Duration, len(trace.Videos)),
		pendingViews:   make([]float64, len(trace.Videos)),
	}
}

func convertOffset(offset time.Duration) time.Time {
	return time.Unix(0, int64(offset))
}

func (p *productionPolicy) describeVideo(index VideoIndex) policy.Video {
	video := p.ledger.videos[index]
	return policy.Video{
		Key: uint64(index), SizeBytes: video.SizeBytes, CreatedAt: convertOffset(video.CreatedAt),
		StripeWidth: p.ledger.stripe.width,
	}
}

func (p *productionPolicy) handleLibraryChanges(step *Step) {
	for _, video := range step.Deletions {
		p.replicas.removeVideo(video)
		p.pendingViews[video] = 0
		p.engine.Reset(p.describeVideo(video))
	}
	for _, video := range step.Uploads {
		p.addReplica(video, step.Start)
	}
}

func (p *productionPolicy) addReplica(video VideoIndex, now time.Duration) {
	p.replicas.pushNewest(0, video)
	p.storedAt[video] = now
}

func (p *productionPolicy) pollReplicas(step *Step) {
	p.advanceTime(step.Start)
	now := convertOffset(step.Start)
	p.engine.ObservePressure(p.ledger.fastBytes[p.region], max(1, p.ledger.getRegionBudgetBytes()), now)
	for video := range p.replicas.iterateLists(0) {
		replica := policy.Replica{StoredAt: convertOffset(p.storedAt[video]), IsCommitted: p.ledger.states[video].isCommitted}
		if p.engine.ShouldRelease(p.describeVideo(video), replica, now) {
			p.replicas.removeVideo(video)
			p.ledger.releaseReplicas(video, p.region)
		}
	}
}

func (p *productionPolicy) handleRead(read Read) {
	p.advanceTime(read.Time)
	p.ledger.serveRead(read)
	if len(p.pendingVideos) == 0 {
		p.reportAt = read.Time.Truncate(p.reportInterval) + p.reportInterval
	}
	if p.pendingViews[read.Video] == 0 {
		p.pendingVideos = append(p.pendingVideos, read.Video)
	}
	sizeBytes := p.ledger.videos[read.Video].SizeBytes
	convertFraction := func(fraction float32) int64 { return int64(float64(fraction) * float64(sizeBytes)) }
	p.pendingViews[read.Video] += policy.ComputeViews(sizeBytes, convertFraction(read.StartFraction), convertFraction(read.Fraction))
}

// advanceTime delivers the pending report if it is due at now.
func (p *productionPolicy) advanceTime(now time.Duration) {
	if now < p.reportAt {
		return
	}
	reportTime := convertOffset(p.reportAt)
	for _, index := range p.pendingVideos {
		views := p.pendingViews[index]
		if views == 0 { // deleted since
			continue
		}
		p.pendingViews[index] = 0
		video := p.describeVideo(index)
		p.engine.RecordViews(video, views, reportTime)
		if !p.ledger.hasReplicas(index, p.region) && p.engine.ShouldPromote(video, reportTime) {
			p.ledger.promoteVideo(index, p.region, p.reportAt)
			p.addReplica(index, p.reportAt)
		}
	}
	p.pendingVideos = p.pendingVideos[:0]
}
