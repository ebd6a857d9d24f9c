package policysim

// The segments of W-TinyLFU.
const (
	listWindow = iota
	listProbation
	listProtected
	tinyLFUListCount

	protectedShare = 0.8 // of the bytes outside the window
)

type tinyLFUParameters struct {
	windowShare      float64
	halvingStepCount int // steps between two halvings of the frequencies
	// isSizeAware compares a candidate with the sum of the frequencies of all the
	// victims that it would displace, instead of with the highest.
	isSizeAware bool
}

// tinyLFUPolicy is W-TinyLFU: uploads and misses enter an LRU window, and a video
// that leaves the window enters a segmented LRU only if it is more frequent
// than its victims. Frequencies are exact, where the original has a 4-bit sketch.
type tinyLFUPolicy struct {
	tinyLFUParameters
	ledger      *ledger
	region      int
	segments    *recencyLists
	frequencies []uint32 // by video
	stepCount   int
	victims     []VideoIndex // reused buffer
}

func newTinyLFUPolicy(ledger *ledger, region int, parameters tinyLFUParameters) *tinyLFUPolicy {
	return &tinyLFUPolicy{
		tinyLFUParameters: parameters,
		ledger:            ledger,
		region:            region,
		segments:          newRecencyLists(ledger, tinyLFUListCount),
		frequencies:       make([]uint32, len(ledger.videos)),
	}
}

func (p *tinyLFUPolicy) handleLibraryChanges(step *Step) {
	for _, video := range step.Deletions {
		p.segments.removeVideo(video)
	}
	for _, video := range step.Uploads {
		p.segments.pushNewest(listWindow, video)
	}
	p.enforceBudget()
}

func (p *tinyLFUPolicy) pollReplicas(*Step) {
	if p.stepCount++; p.stepCount%p.halvingStepCount != 0 {
		return
	}
	for video, frequency := range p.frequencies {
		p.frequencies[video] = frequency / 2
	}
}

func (p *tinyLFUPolicy) handleRead(read Read) {
	p.ledger.serveRead(read)
	p.frequencies[read.Video]++
	switch p.segments.getList(read.Video) {
	case noList:
		p.ledger.promoteVideo(read.Video, p.region, read.Time)
		p.segments.pushNewest(listWindow, read.Video)
		p.enforceBudget()
	case listWindow:
		p.segments.pushNewest(listWindow, read.Video)
	default:
		p.segments.pushNewest(listProtected, read.Video)
		limitBytes := int64(protectedShare * (1 - p.windowShare) * float64(p.ledger.getRegionBudgetBytes()))
		for p.segments.getBytes(listProtected) > limitBytes {
			p.segments.pushNewest(listProbation, p.segments.getOldest(listProtected))
		}
	}
}

func (p *tinyLFUPolicy) enforceBudget() {
	budgetBytes := p.ledger.getRegionBudgetBytes()
	windowBytes := int64(p.windowShare * float64(budgetBytes))
	for p.segments.getBytes(listWindow) > windowBytes {
		p.admitCandidate(p.segments.getOldest(listWindow), budgetBytes-windowBytes)
	}
	// The budget shrinks with the library.
	for video := range p.segments.iterateLists(listProbation, listProtected) {
		if p.ledger.fastBytes[p.region] <= budgetBytes {
			break
		}
		p.evictVideo(video)
	}
}

// admitCandidate moves candidate from the window to the main segments, which hold mainBytes, or evicts it.
func (p *tinyLFUPolicy) admitCandidate(candidate VideoIndex, mainBytes int64) {
	excessBytes := p.segments.getBytes(listProbation) + p.segments.getBytes(listProtected) + p.ledger.getReplicaBytes(candidate) - mainBytes
	victimFrequency := uint32(0)
	p.victims = p.victims[:0]
	for victim := range p.segments.iterateLists(listProbation, listProtected) {
		if excessBytes <= 0 {
			break
		}
		if p.isSizeAware {
			victimFrequency += p.frequencies[victim]
		} else {
			victimFrequency = max(victimFrequency, p.frequencies[victim])
		}
		if victimFrequency >= p.frequencies[candidate] {
			break
		}
		p.victims = append(p.victims, victim)
		excessBytes -= p.ledger.getReplicaBytes(victim)
	}
	if excessBytes > 0 {
		p.evictVideo(candidate)
		return
	}
	for _, victim := range p.victims {
		p.evictVideo(victim)
	}
	p.segments.pushNewest(listProbation, candidate)
}

func (p *tinyLFUPolicy) evictVideo(video VideoIndex) {
	p.segments.removeVideo(video)
	p.ledger.releaseReplicas(video, p.region)
}
