package admission

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
)

// rankPeriod is the time in which the rank of a key passes through all values.
const rankPeriod = 4 * time.Second

// coreGate is the part of a Gate that admits requests by the pressure on the cores.
type coreGate struct {
	origin       time.Time
	hitCount     atomic.Int64  // Since the latest sample.
	pressureBits atomic.Uint64 // A float64.
	sampledAt    atomic.Int64  // A time.Duration since origin.
	refusedCount [ClassCount]atomic.Uint64

	controllerMutex sync.Mutex
	controller      coreController
	connections     connectionBudget
}

// CountHit counts a read that was served from memory.
func (gate *coreGate) CountHit() { gate.hitCount.Add(1) }

// ObserveSample is eventloop.Options.ObserveSample.
func (gate *coreGate) ObserveSample(sample eventloop.Sample) {
	gate.controllerMutex.Lock()
	defer gate.controllerMutex.Unlock()
	now := time.Since(gate.origin)
	pressure := gate.controller.addSample(now, sample.MinQueueTime, gate.hitCount.Swap(0))
	gate.connections.addSample(now, sample.MinQueueTime, sample.EventCount)
	gate.pressureBits.Store(math.Float64bits(pressure))
	gate.sampledAt.Store(int64(now))
}

// AdmitConnection reports whether the cores have room for one more connection of a client, and if so counts it.
// isLimited says that clients are late, so that the budget applies.
func (gate *coreGate) AdmitConnection() (isAdmitted, isLimited bool) {
	gate.controllerMutex.Lock()
	defer gate.controllerMutex.Unlock()
	now := time.Since(gate.origin)
	return gate.connections.trySpendConnection(now), now < gate.connections.backlogEndsAt
}

// getExcessPressure returns the pressure above toleratedPressure. Without any it reads no clock.
func (gate *coreGate) getExcessPressure() float64 {
	excess := math.Float64frombits(gate.pressureBits.Load()) - toleratedPressure
	if excess <= 0 || time.Since(gate.origin)-time.Duration(gate.sampledAt.Load()) > sampleLifetime {
		return 0
	}
	return excess
}

// AdmitRequest reports whether the cores have room for new work of class. It takes no lock, and precedes every lookup
// and call. ClassHot is a new view that this gateway has not cached. Hits and views in progress are never refused.
//
// key is the hash of the video. The keys that are refused change slowly, and are the same on all nodes, so a read
// that its gateway has admitted is seldom refused by its resolver, and a retry takes no room from a timely read.
func (gate *coreGate) AdmitRequest(class Class, key uint64) bool {
	refusedShare := gate.getClassRefusedShare(class)
	if refusedShare == 0 {
		return true
	}
	rank := (key%uint64(rankPeriod) + uint64(time.Now().UnixNano())) % uint64(rankPeriod)
	if float64(rank) >= refusedShare*float64(rankPeriod) {
		return true
	}
	gate.refusedCount[class].Add(1)
	return false
}

// IsRefusing reports whether AdmitRequest may refuse work of class.
func (gate *coreGate) IsRefusing(class Class) bool { return gate.getClassRefusedShare(class) > 0 }

func (gate *coreGate) getClassRefusedShare(class Class) float64 {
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
	for class := range ClassCount {
		if _, isRefusable := getStage(class); isRefusable {
			factory.NewCounterFunc(prometheus.CounterOpts{
				Name: "coralreel_admission_refusals_total", Help: "Requests that were refused for a lack of cores, by class.",
				ConstLabels: prometheus.Labels{"class": class.String()},
			}, func() float64 { return float64(gate.refusedCount[class].Load()) })
		}
	}
}
