package loadgen

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Kind classifies a request by the schedule alone.
type Kind uint8

// Every request has exactly one of the first four kinds. The others are subsets or parts of the reads.
const (
	KindHot        Kind = iota // scheduled at least twice a second in its region for the last 10 s
	KindWarm                   // neither hot nor cold: the hot set's tail and new members, recent uploads
	KindCold                   // uniform over the cold videos
	KindUpload                 //
	KindViralStart             // reads of viral videos in their first second
	KindViral                  // reads of viral videos after their first second
	KindHeld                   // hot reads of videos that had a replica on the failed node
	KindView                   // the feed's views, with the latency to their last byte
	KindSlice                  // the ranges of those views after the first
	KindPlayURLs               // the requests for the play URLs of ten reads
	kindCount
)

func (kind Kind) String() string {
	return [kindCount]string{"hot", "warm", "cold", "upload", "viral_start", "viral", "held", "view", "slice", "play_urls"}[kind]
}

// arrival is one scheduled request.
type arrival struct {
	offset      time.Duration // since the start of the warm-up
	regionIndex int
	kind        Kind
	subset      Kind   // equal to kind if the request is in no subset
	video       *Video // for a read of a recent upload: the substitute until an upload is acknowledged
	isRecent    bool
	isPrefix    bool          // the read asks for the first eighth
	prefixBytes int64         // in the feed: the length of the first range
	isView      bool          // in the feed: the other ranges follow
	play        *playEntry    // nil unless the read needs play URLs
	lag         time.Duration // from offset until the first attempt started
	retryCount  int           // the failed attempts before this one
}

// schedule produces one shard's requests as three merged Poisson processes: reads, uploads and viral
// reads. It is a pure function of its arguments.
type schedule struct {
	workload    Workload
	profiles    []rateProfile // by client region
	shardCount  float64
	random      *rand.Rand
	hotSet      *hotSet
	cold, viral []Video

	// The time of each process's next arrival, in seconds since the start of the warm-up.
	readSeconds, uploadSeconds, viralSeconds float64
	viralExpectedCount                       float64 // integral of the viral rate up to viralSeconds
}

// newSchedule takes a runSeed that all instances share and an instanceSeed that differs between them.
func newSchedule(workload Workload, library *Library, regions clientRegions, shardCount int, runSeed, instanceSeed uint64) *schedule {
	regionRate := workload.getReadRate() / float64(len(regions.clusterIndexes))
	hotRate, stepRate := regionRate, 0.0
	if workload.Pattern.hasMixShares() {
		hotRate *= mixHotShare * workload.getShareScale()
	}
	if workload.Pattern.hasDrift() {
		// Each region promotes each new hot video once, so one region's reads set the drift.
		stepRate = regionRate * mixPromotionsPerRead
	}
	s := &schedule{
		workload: workload, shardCount: float64(shardCount),
		random: rand.New(rand.NewPCG(runSeed, instanceSeed)),
		hotSet: newHotSet(library.getSection(sectionHot), library.getSection(sectionReserve), hotRate, stepRate, runSeed),
		cold:   library.getSection(sectionCold),
	}
	for _, index := range regions.clusterIndexes {
		s.profiles = append(s.profiles, newRateProfile(workload, index, regions.clusterCount))
	}
	if workload.Viral.Rate > 0 {
		s.viral = selectViralVideos(workload.Viral, library, s.hotSet.reserveOffset)
	}
	s.readSeconds = s.drawNextRead(0)
	s.uploadSeconds = s.drawGap(workload.getUploadRate())
	s.advanceViral()
	return s
}

// selectViralVideos takes the reserve videos that the drift reaches last, or else the largest.
func selectViralVideos(viral Viral, library *Library, reserveOffset int) []Video {
	reserve := library.getSection(sectionReserve)
	candidates := slices.Concat(reserve[reserveOffset:], reserve[:reserveOffset])
	if viral.IsLargest {
		content := NewContent(library.Seed, library.Size)
		slices.SortStableFunc(candidates, func(left, right Video) int {
			return cmp.Compare(content.GetSizeBytes(left.Index), content.GetSizeBytes(right.Index))
		})
	}
	return candidates[len(candidates)-viral.VideoCount:]
}

// drawGap returns the seconds to the next arrival of a process; at rate 0 that is infinite.
func (s *schedule) drawGap(totalRate float64) float64 {
	return s.random.ExpFloat64() * s.shardCount / totalRate
}

// drawNextRead returns the time of the read that follows one at seconds. The rate rises linearly over
// the first half of the warm-up, because a step onto empty caches would measure the step.
func (s *schedule) drawNextRead(seconds float64) float64 {
	rampSeconds := s.workload.WarmUp.Seconds() / 2
	for {
		if seconds += s.drawGap(s.workload.getReadRate()); seconds >= rampSeconds || s.random.Float64()*rampSeconds < seconds {
			return seconds
		}
	}
}

// drawArrival returns the next request, or false after the last. Reads and uploads are drawn at the peak
// rate, and kept with the probability that their region's profile gives.
func (s *schedule) drawArrival() (arrival, bool) {
	for {
		seconds := min(s.readSeconds, s.uploadSeconds, s.viralSeconds)
		if seconds >= (s.workload.WarmUp + s.workload.Duration).Seconds() {
			return arrival{}, false
		}
		regionIndex := s.random.IntN(len(s.profiles))
		profile := s.profiles[regionIndex]
		isAccepted := s.random.Float64() < profile.getMinShare(seconds, seconds)
		var next arrival
		switch seconds {
		case s.readSeconds:
			next = s.drawRead(seconds, profile.getMinShare(seconds-HotAge.Seconds(), seconds))
			next.subset = next.kind
			s.readSeconds = s.drawNextRead(s.readSeconds)
		case s.uploadSeconds:
			next = arrival{kind: KindUpload, subset: KindUpload}
			s.uploadSeconds += s.drawGap(s.workload.getUploadRate())
		default:
			next, isAccepted = s.drawViralRead(seconds-s.getViralStartSeconds()), true
			s.advanceViral()
		}
		if isAccepted {
			next.offset, next.regionIndex = time.Duration(seconds*float64(time.Second)), regionIndex
			return next, true
		}
	}
}

func (s *schedule) getViralStartSeconds() float64 {
	return (s.workload.WarmUp + s.workload.GetViralDelay()).Seconds()
}

// drawRead takes the lowest share of the peak rate that the read's region had during the last HotAge.
func (s *schedule) drawRead(seconds, sustainedShare float64) arrival {
	read := arrival{kind: KindWarm}
	isCold := s.workload.Pattern == PatternCold
	if s.workload.Pattern.hasMixShares() {
		quantile := s.random.Float64() / s.workload.getShareScale()
		isCold = quantile >= mixHotShare+mixRecentShare
		read.isRecent = quantile >= mixHotShare && !isCold
		if s.workload.Pattern == PatternFeed {
			s.drawFeedRange(&read)
		} else {
			read.isPrefix = s.random.Float64() < mixPrefixShare
		}
	}
	if isCold {
		read.kind, read.video = KindCold, &s.cold[s.random.IntN(len(s.cold))]
		return read
	}
	var isHot bool
	if read.video, isHot = s.hotSet.getVideo(s.hotSet.drawRank(s.random), seconds, sustainedShare); isHot && !read.isRecent {
		read.kind = KindHot
	}
	return read
}

// drawViralRead takes the seconds since the viral process started.
func (s *schedule) drawViralRead(seconds float64) arrival {
	read := arrival{kind: KindWarm, subset: KindViral, video: &s.viral[s.random.IntN(len(s.viral))]}
	if s.workload.Pattern == PatternFeed {
		s.drawFeedRange(&read)
	}
	streamCount := float64(len(s.viral) * len(s.profiles)) // one stream per video and region
	if seconds < s.getViralSeconds(streamCount)+viralStartLength.Seconds() {
		read.subset = KindViralStart // the expected first read of a stream is less than a second ago
	}
	streamRate := s.workload.Viral.Rate / streamCount
	if streamRate >= hotReadRate && seconds >= s.workload.Viral.Ramp.Seconds()*hotReadRate/streamRate+HotAge.Seconds() {
		read.kind = KindHot
	}
	return read
}

func (s *schedule) advanceViral() {
	if s.workload.Viral.Rate == 0 {
		s.viralSeconds = math.Inf(1)
		return
	}
	s.viralExpectedCount += s.drawGap(1)
	s.viralSeconds = s.getViralStartSeconds() + s.getViralSeconds(s.viralExpectedCount)
}

// getViralSeconds inverts the integral of the viral rate: it returns the time at which all shards
// together are expected to have sent readCount viral reads.
func (s *schedule) getViralSeconds(readCount float64) float64 {
	rate, rampSeconds := s.workload.Viral.Rate, s.workload.Viral.Ramp.Seconds()
	if readCount < rate*rampSeconds/2 {
		return math.Sqrt(2 * readCount * rampSeconds / rate)
	}
	return rampSeconds/2 + readCount/rate
}
