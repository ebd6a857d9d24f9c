package policysim

import "time"

// agePolicy keeps the newest uploads that fit the budget and never promotes.
// That is the highest age threshold that the budget allows at every moment.
type agePolicy struct {
	ledger   *ledger
	region   int
	replicas *recencyLists
}

func newAgePolicy(ledger *ledger, region int) *agePolicy {
	return &agePolicy{ledger: ledger, region: region, replicas: newRecencyLists(ledger, 1)}
}

func (p *agePolicy) handleLibraryChanges(step *Step) {
	for _, video := range step.Deletions {
		p.replicas.removeVideo(video)
	}
	for _, video := range step.Uploads {
		p.replicas.pushNewest(0, video)
	}
	p.evictOldest()
}

func (p *agePolicy) pollReplicas(*Step) {}

func (p *agePolicy) handleRead(read Read) {
	p.ledger.serveRead(read)
}

func (p *agePolicy) evictOldest() {
	for p.ledger.fastBytes[p.region] > p.ledger.getRegionBudgetBytes() {
		video := p.replicas.getOldest(0)
		p.replicas.removeVideo(video)
		p.ledger.releaseReplicas(video, p.region)
	}
}

// lastAccessPolicy releases the videos that were read longest ago, with the
// highest idle threshold that the budget allows, and does not promote. The
// warm-up is the exception: without promotions there, the popular videos of the
// initial library, which this policy would never have released, would stay cold.
type lastAccessPolicy struct {
	*agePolicy
	warmUp time.Duration
}

func (p *lastAccessPolicy) handleRead(read Read) {
	p.ledger.serveRead(read)
	if !p.ledger.hasReplicas(read.Video, p.region) {
		if read.Time >= p.warmUp {
			return
		}
		p.ledger.promoteVideo(read.Video, p.region, read.Time)
	}
	p.replicas.pushNewest(0, read.Video)
	p.evictOldest()
}

// minBaselineViewFraction is the smallest read that a baseline promotes on, if it ignores prefix reads.
const minBaselineViewFraction = 0.5

// lruPolicy promotes on a miss and evicts the least recently used video. With
// releasesUnread, it releases an upload that has had no read by the next poll.
type lruPolicy struct {
	*agePolicy
	ignoresPrefixReads bool
	releasesUnread     bool
	unreadUploads      map[VideoIndex]struct{}
}

func (p *lruPolicy) pollReplicas(step *Step) {
	if !p.releasesUnread {
		return
	}
	for video := range p.unreadUploads {
		if p.ledger.hasReplicas(video, p.region) {
			p.replicas.removeVideo(video)
			p.ledger.releaseReplicas(video, p.region)
		}
	}
	p.unreadUploads = make(map[VideoIndex]struct{}, len(step.Uploads))
	for _, video := range step.Uploads {
		p.unreadUploads[video] = struct{}{}
	}
}

func (p *lruPolicy) handleRead(read Read) {
	p.ledger.serveRead(read)
	delete(p.unreadUploads, read.Video)
	if !p.ledger.hasReplicas(read.Video, p.region) {
		if p.ignoresPrefixReads && read.Fraction < minBaselineViewFraction {
			return
		}
		p.ledger.promoteVideo(read.Video, p.region, read.Time)
	}
	p.replicas.pushNewest(0, read.Video)
	p.evictOldest()
}
