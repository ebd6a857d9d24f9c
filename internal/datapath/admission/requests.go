package admission

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/workclass"
)

const (
	// rankPeriod is the time in which the rank of a key passes through all values.
	rankPeriod = 4 * time.Second
	// At any pressure, each class gets one request per hitsPerReservedRequest, and saves up to maxReservedCount.
	// Refusing fewer requests than that would free little, and would starve the class behind saturating readers.
	hitsPerReservedRequest = 1000
	maxReservedCount       = 16
)

// coreGate is the part of a Gate that admits requests by the pressure on the cores.
type coreGate struct {
	origin       time.Time
	hitCount     atomic.Int64  // Since the latest sample.
	pressureBits atomic.Uint64 // A float64.
	sampledAt    atomic.Int64  // A time.Duration since origin.
	viewers      expiringFlag  // The node has hot reads to protect.
	stall        expiringFlag  // Its loops wait for a core.
	reservedHits [workclass.Count]atomic.Int64
	missRefusals refusalTable
	refusedCount [workclass.Count]atomic.Uint64

	backlog, recentBacklog, refusal expiringFlag // Of large views.
	getSchedulingDelay              func() time.Duration
	isSaturated                     func() bool
	pacers                          [workclass.Count]*Pacer
	runningUploadCount              atomic.Int64

	views viewGate

	controllerMutex sync.Mutex
	controller      coreController
	connections     connectionBudget
}

// expiringFlag is true until a time.
type expiringFlag struct{ expiresAt atomic.Int64 }

func (flag *expiringFlag) setFor(now, lifetime time.Duration) {
	flag.expiresAt.Store(int64(now + lifetime))
}

func (flag *expiringFlag) isActive(now time.Duration) bool {
	return max(int64(now), 0) < flag.expiresAt.Load()
}

func (gate *coreGate) readClock() time.Duration { return time.Since(gate.origin) }

// CountHit counts a read that was served from memory.
func (gate *coreGate) CountHit() { gate.hitCount.Add(1) }

// HasViewers reports whether the node has recently served more hits than one player requests.
func (gate *coreGate) HasViewers() bool { return gate.viewers.isActive(gate.readClock()) }

// ObserveSample is eventloop.Options.ObserveSample.
func (gate *coreGate) ObserveSample(sample eventloop.Sample) {
	gate.controllerMutex.Lock()
	defer gate.controllerMutex.Unlock()
	now := gate.readClock()
	gate.addJobSample(sample.JobQueueTime)
	hitCount := gate.hitCount.Swap(0)
	for class := range gate.reservedHits {
		reserved := &gate.reservedHits[class]
		reserved.Add(min(hitCount, maxReservedCount*hitsPerReservedRequest-reserved.Load()))
	}
	pressure := gate.controller.addSample(now, sample.MinQueueTime, hitCount)
	gate.connections.addSample(now, sample.MinQueueTime, sample.EventCount)
	gate.pressureBits.Store(math.Float64bits(pressure))
	if gate.controller.hitsPerSecond >= minViewedHitsPerSecond {
		gate.viewers.setFor(now, viewerLifetime)
	}
	if gate.controller.isStalled() {
		gate.stall.setFor(now, stallAllowance)
	}
	gate.sampledAt.Store(int64(now))
}

// AdmitConnection reports whether the cores have room for one more connection of a client, and if so counts it.
// isLimited says that clients have been late for longer than one stall.
func (gate *coreGate) AdmitConnection() (isAdmitted, isLimited bool) {
	gate.controllerMutex.Lock()
	defer gate.controllerMutex.Unlock()
	now := gate.readClock()
	return gate.connections.trySpendConnection(now), gate.connections.hasLastingBacklog(now)
}

// getExcessPressure returns the pressure above toleratedPressure. Without any it reads no clock.
func (gate *coreGate) getExcessPressure() float64 {
	excess := math.Float64frombits(gate.pressureBits.Load()) - toleratedPressure
	if excess <= 0 || gate.readClock()-time.Duration(gate.sampledAt.Load()) > sampleLifetime {
		return 0
	}
	return excess
}

// AdmitRequest reports whether the cores have room for new work of class. It takes no lock, and precedes every lookup
// and call. workclass.Hot is a new view that this gateway has not cached. Hits and views in progress are never refused,
// nor is a miss of a video that has just been refused maxRefusalCount times.
//
// key is the hash of the video. The keys that are refused change slowly, and are the same on all nodes, so a read
// that its gateway has admitted is seldom refused by its resolver, and a retry takes no room from a timely read.
func (gate *coreGate) AdmitRequest(class workclass.Class, key uint64) bool {
	refusedShare := gate.getClassRefusedShare(class)
	if refusedShare == 0 {
		return true
	}
	rank := (key%uint64(rankPeriod) + uint64(time.Now().UnixNano())) % uint64(rankPeriod)
	reserved := &gate.reservedHits[class]
	if float64(rank) >= refusedShare*float64(rankPeriod) || reserved.Load() >= hitsPerReservedRequest {
		reserved.Add(-min(reserved.Load(), hitsPerReservedRequest))
		return true
	}
	if class == workclass.Hot && !gate.missRefusals.tryCountRefusal(key) {
		return true
	}
	gate.refusedCount[class].Add(1)
	return false
}

// IsRefusing reports whether AdmitRequest may refuse work of class.
func (gate *coreGate) IsRefusing(class workclass.Class) bool {
	return gate.getClassRefusedShare(class) > 0
}

func (gate *coreGate) getClassRefusedShare(class workclass.Class) float64 {
	stage, isRefusable := getStage(class)
	if !isRefusable {
		return 0
	}
	return getRefusedShare(gate.getExcessPressure(), stage)
}

// RegisterMetrics exports the pressure and the refusals.
func (gate *coreGate) RegisterMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "coralreel_admission_pressure",
		Help: "Lack of cores. Above 0 the node refuses uploads, above 1 cold views, and above 2 uncached views.",
	}, gate.getExcessPressure)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "coralreel_admission_scheduling_delay_seconds", Help: "Recent mean wait for a core, or 0 without hot reads.",
	}, func() float64 { return gate.getViewersDelay().Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "coralreel_admission_overloaded", Help: "1 while this gateway refuses cold views instead of queueing them.",
	}, func() float64 {
		if gate.IsOverloaded() {
			return 1
		}
		return 0
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "coralreel_admission_job_queue_seconds", Help: "Recent mean wait of a viewer's oldest job that decodes, copies or encrypts bytes.",
	}, func() float64 { return gate.getJobQueueTime().Seconds() })
	for class := range workclass.Count {
		if pacer := gate.pacers[class]; pacer != nil {
			factory.NewGaugeFunc(prometheus.GaugeOpts{
				Name: "coralreel_admission_paced_transfers", Help: "Large transfers that wait for a lack of cores, by class.",
				ConstLabels: prometheus.Labels{"class": class.String()},
			}, func() float64 { return float64(pacer.waiterCount.Load()) })
		}
		if _, isRefusable := getStage(class); isRefusable {
			factory.NewCounterFunc(prometheus.CounterOpts{
				Name: "coralreel_admission_refusals_total", Help: "Requests that were refused for a lack of cores, by class.",
				ConstLabels: prometheus.Labels{"class": class.String()},
			}, func() float64 { return float64(gate.refusedCount[class].Load()) })
		}
	}
}
