package policysim

import (
	"cmp"
	"slices"

	"github.com/coralreel/coralreel/internal/core/policy"
)

// oraclePolicy knows the true request rate of every video in the coming step.
// It keeps the videos that save the most per byte, as far as they fit the budget
// and save more than their bytes cost. It promotes before the first read, and releases an
// upload at once. It does not know the individual reads.
type oraclePolicy struct {
	ledger *ledger
	region int
	prices policy.Prices
	// retentionFactor favours the videos that have replicas, because a promotion costs a rebuild.
	retentionFactor float64
	costPerByteStep float64
	// cutoff is the saving per byte of the best video that did not fit in the previous step.
	cutoff     float64
	replicas   *recencyLists // list 0; list 1 holds the new selection during a step
	candidates []oracleCandidate
}

type oracleCandidate struct {
	video         VideoIndex
	savingPerByte float64
}

func newOraclePolicy(ledger *ledger, region int, trace *Trace, prices policy.Prices, retentionFactor float64) *oraclePolicy {
	return &oraclePolicy{
		ledger:          ledger,
		region:          region,
		prices:          prices,
		retentionFactor: retentionFactor,
		costPerByteStep: prices.FastPerGBMonth / policy.BytesPerGB * float64(trace.GetStepDuration()) / float64(policy.Month),
		replicas:        newRecencyLists(ledger, 2),
	}
}

func (p *oraclePolicy) handleLibraryChanges(step *Step) {
	for _, video := range step.Deletions {
		p.replicas.removeVideo(video)
	}
	for _, video := range step.Uploads {
		p.replicas.pushNewest(0, video)
	}
	// Sorting only the videos near or above the previous cutoff is enough if they fill the budget.
	minSavingPerByte := max(p.costPerByteStep, p.cutoff/1.5)
	if !p.rankCandidates(step, minSavingPerByte) && minSavingPerByte > p.costPerByteStep {
		p.rankCandidates(step, p.costPerByteStep)
	}
	p.selectCandidates()
	for video := range p.replicas.iterateLists(0) {
		p.replicas.removeVideo(video)
		p.ledger.releaseReplicas(video, p.region)
	}
	for video := range p.replicas.iterateLists(1) {
		if !p.ledger.hasReplicas(video, p.region) {
			p.ledger.promoteVideo(video, p.region, step.Start)
		}
		p.replicas.pushNewest(0, video)
	}
}

// rankCandidates sorts the videos that save more than minSavingPerByte, best
// first, and reports whether they exceed the budget.
func (p *oraclePolicy) rankCandidates(step *Step, minSavingPerByte float64) bool {
	p.candidates = p.candidates[:0]
	totalBytes := int64(0)
	width := p.ledger.stripe.width
	costPerRead := p.prices.ComputeColdReadCost(width, 0)
	costPerServedByte := (p.prices.ComputeColdReadCost(width, policy.BytesPerGB) - costPerRead) / policy.BytesPerGB
	for offset := range step.Demands {
		demand, video := &step.Demands[offset], step.FirstVideo+VideoIndex(offset)
		servedBytes := float64(demand.MeanFraction) * float64(p.ledger.videos[video].SizeBytes)
		saving := float64(demand.ReadsPerStep[p.region]) * (costPerRead + costPerServedByte*servedBytes)
		if p.ledger.hasReplicas(video, p.region) {
			saving *= p.retentionFactor
		}
		if replicaBytes := p.ledger.getReplicaBytes(video); saving > minSavingPerByte*float64(replicaBytes) {
			p.candidates = append(p.candidates, oracleCandidate{video, saving / float64(replicaBytes)})
			totalBytes += replicaBytes
		}
	}
	slices.SortFunc(p.candidates, func(a, b oracleCandidate) int { return cmp.Compare(b.savingPerByte, a.savingPerByte) })
	return totalBytes > p.ledger.getRegionBudgetBytes()
}

// selectCandidates moves the best candidates that fit the budget to list 1.
func (p *oraclePolicy) selectCandidates() {
	p.cutoff = 0
	for _, candidate := range p.candidates {
		if p.replicas.getBytes(1)+p.ledger.getReplicaBytes(candidate.video) <= p.ledger.getRegionBudgetBytes() {
			p.replicas.pushNewest(1, candidate.video)
		} else if p.cutoff == 0 {
			p.cutoff = candidate.savingPerByte
		}
	}
}

func (p *oraclePolicy) pollReplicas(*Step) {}

func (p *oraclePolicy) handleRead(read Read) {
	p.ledger.serveRead(read)
}
