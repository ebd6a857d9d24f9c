package latency

import (
	"cmp"
	"math"
	"net/url"
	"sync/atomic"
	"time"
)

const (
	// AvoidancePeriod is how long a source is ordered last after a failure.
	AvoidancePeriod = 5 * time.Second
	// probeInterval is the silence after which a source is probed, and the shortest time between its probes.
	probeInterval = 250 * time.Millisecond
	// defaultHalfLife is that of a mean without new samples, so a source that nobody asks is tried again.
	defaultHalfLife = 2 * time.Second
	// The weight of a sample grows with the time since the previous one, within these limits.
	minSampleWeight, maxSampleWeight = 1.0 / 8, 1.0 / 3
	// A sample counts as at most maxSampleFactor times the mean or the slow limit, so one outlier hardly makes a source slow.
	maxSampleFactor = 3
	// A request that a silent source has lost to its hedge raises the mean to lossFactor times its age, and less in proportion if
	// there are more than lossSampleCount recent samples. A quiet caller has no other evidence, and pays for each further one.
	lossFactor, lossSampleCount = 16, 32
	// maxSample bounds the time for which one stall keeps requests away from a source that has recovered.
	maxSample = time.Second

	never = time.Duration(math.MaxInt64)
)

// Machine is the estimate that several sources share because they run on one machine. The zero value is ready.
type Machine struct {
	meanNanoseconds atomic.Int64
	sampleCountBits atomic.Uint64 // a float64, which decays like the mean
	sampledAt       instant
	silentSince     instant // the first request since the last response
}

func (machine *Machine) computeDecay(model *Model, now time.Duration) float64 {
	return math.Exp2(-float64(machine.sampledAt.getAge(now, never)) / float64(cmp.Or(model.HalfLife, defaultHalfLife)))
}

func (machine *Machine) addSample(model *Model, sample, slowLimit, now time.Duration) {
	mean, decay := float64(machine.meanNanoseconds.Load()), machine.computeDecay(model, now)
	bounded := min(float64(min(sample, maxSample)), maxSampleFactor*max(mean*decay, float64(slowLimit)))
	minWeight := minSampleWeight
	if sample > slowLimit {
		minWeight = max(minWeight, model.SlowSampleWeight)
	}
	machine.meanNanoseconds.Store(int64(min(decay, 1-minWeight)*mean + min(max(1-decay, minWeight), maxSampleWeight)*bounded))
	machine.sampleCountBits.Store(math.Float64bits(machine.getSampleCount()*decay + 1))
	machine.sampledAt.setTime(now)
}

func (machine *Machine) getSampleCount() float64 {
	return math.Float64frombits(machine.sampleCountBits.Load())
}

// addLoss follows addSample.
func (machine *Machine) addLoss(age time.Duration) {
	penalty := float64(min(age, maxSample)) * lossFactor * min(lossSampleCount/machine.getSampleCount(), 1)
	machine.meanNanoseconds.Store(min(max(machine.meanNanoseconds.Load(), int64(penalty)), int64(maxSample)))
}

// predictLatency returns at least floor.
func (machine *Machine) predictLatency(model *Model, floor, now time.Duration) time.Duration {
	return machine.getMean(model, max(floor, machine.silentSince.getAge(now, 0)), now)
}

// getMean returns the decayed mean, or floor if that is larger.
func (machine *Machine) getMean(model *Model, floor, now time.Duration) time.Duration {
	if mean := time.Duration(machine.meanNanoseconds.Load()); mean > floor {
		return max(floor, time.Duration(float64(mean)*machine.computeDecay(model, now)))
	}
	return floor
}

// Source is one process that can answer requests.
type Source struct {
	model   *Model
	own     Machine
	machine *Machine // own, unless it is shared
	probe   func()

	openCount                       atomic.Int64
	respondedAt, failedAt, probedAt instant
}

// NewSource adds a source to the model. machine is nil unless other sources share it.
//
// A silent source gets no requests, so only a probe can end its silence. Select and Rank call probe for that, which must
// not block. It may be nil if the caller has other traffic to the source, such as pings.
func (model *Model) NewSource(machine *Machine, probe func()) *Source {
	source := &Source{model: model, machine: machine, probe: probe}
	if machine == nil {
		source.machine = &source.own
	}
	model.sourceCount.Add(1)
	return source
}

// AssignMachines returns the argument of NewSource for each of urls, by its host name. If all names are equal, as in a
// local cluster, each source is its own machine.
func AssignMachines(urls []string) []*Machine {
	machines, machineByName := make([]*Machine, len(urls)), map[string]*Machine{}
	for index, name := range urls {
		if parsed, err := url.Parse(name); err == nil {
			name = parsed.Hostname()
		}
		if machineByName[name] == nil {
			machineByName[name] = new(Machine)
		}
		machines[index] = machineByName[name]
	}
	if len(machineByName) == 1 || len(machineByName) == len(urls) {
		clear(machines)
	}
	return machines
}

// AddOpenRequests takes 1 at the start of any request, and -1 at its end.
func (source *Source) AddOpenRequests(count int64) {
	source.openCount.Add(count)
	source.model.openCount.Add(count)
}

// RecordRequest takes a request that a working source answers at once, if only with an interim response. The source is
// silent from now until its next response, even if the request is canceled.
func (source *Source) RecordRequest(now time.Duration) {
	source.own.silentSince.setTimeIfUnset(now)
	source.machine.silentSince.setTimeIfUnset(now)
}

// RecordResponse takes any bytes from the source.
func (source *Source) RecordResponse(now time.Duration) {
	source.respondedAt.setTime(now)
	source.own.silentSince.clearTime()
	source.machine.silentSince.clearTime()
}

// RecordLatency is RecordResponse for the first response to a request of RecordRequest. latency excludes any time for
// which the source is known to have waited for others.
func (source *Source) RecordLatency(latency, now time.Duration) {
	latency = max(latency, 0)
	source.RecordResponse(now)
	source.addSample(latency, now)
	source.model.typical.AddSample(latency, latency)
}

func (source *Source) addSample(latency, now time.Duration) {
	slowLimit := source.model.getSlowLimit()
	source.own.addSample(source.model, latency, slowLimit, now)
	if source.machine != &source.own {
		source.machine.addSample(source.model, latency, slowLimit, now)
	}
}

// RecordInterim is RecordLatency for an interim response. latency excludes the delay that the request has asked for.
func (source *Source) RecordInterim(latency, now time.Duration) {
	if !source.model.hasInterimResponses.Load() {
		source.model.hasInterimResponses.Store(true)
	}
	source.RecordLatency(latency, now)
}

// RecordFailure orders the source last for AvoidancePeriod.
func (source *Source) RecordFailure(now time.Duration) { source.failedAt.setTime(now) }

// HasRespondedWithin reports whether the last response is younger than period.
func (source *Source) HasRespondedWithin(period, now time.Duration) bool {
	return source.respondedAt.getAge(now, never) < period
}

// HasFailed reports whether the last failure is younger than AvoidancePeriod.
func (source *Source) HasFailed(now time.Duration) bool {
	return source.failedAt.getAge(now, never) < AvoidancePeriod
}

// GetSilence returns the age of the first request since the source's last response, or 0.
func (source *Source) GetSilence(now time.Duration) time.Duration {
	return source.own.silentSince.getAge(now, 0)
}

// PredictLatency returns the largest of the typical latency, and of the decayed mean and the silence of the source and of its machine.
func (source *Source) PredictLatency(now time.Duration) time.Duration {
	return source.predictLatency(source.model.GetTypicalLatency(), now)
}

func (source *Source) predictLatency(floor, now time.Duration) time.Duration {
	prediction := source.own.predictLatency(source.model, floor, now)
	if source.machine != &source.own {
		prediction = source.machine.predictLatency(source.model, prediction, now)
	}
	return prediction
}

// getLongestSilence includes the silence of the source's machine.
func (source *Source) getLongestSilence(now time.Duration) time.Duration {
	return max(source.GetSilence(now), source.machine.silentSince.getAge(now, 0))
}

func (source *Source) isAboveLoadBound() bool {
	openCount := source.openCount.Load()
	return openCount >= maxExcessOpenCount &&
		openCount >= source.model.openCount.Load()*5/4/source.model.sourceCount.Load()+maxExcessOpenCount
}

// ProbeIfSilent calls the probe of NewSource if one is due.
func (source *Source) ProbeIfSilent(now time.Duration) {
	if source.probe != nil && source.getLongestSilence(now) >= probeInterval && source.probedAt.getAge(now, never) >= probeInterval {
		source.probedAt.setTime(now)
		source.probe()
	}
}
