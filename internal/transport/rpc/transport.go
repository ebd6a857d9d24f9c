package rpc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/platform/workers"
	"github.com/coralreel/coralreel/internal/transport/health"
)

const downLogInterval, downLogBurstCount = time.Second, 16

// Transport implements Caller, and serves the calls of other processes. It is safe for concurrent use.
type Transport struct {
	options     Options
	origin      time.Time
	incarnation uint64 // random and not 0; a change tells peers that this process has restarted
	metrics     metrics
	buffers     bufferPool
	loops       *eventloop.Group
	workers     workers.Pool
	monitor     monitor
	expiry      inboundExpiry

	// networkContext ends before handlerContext, so that no handler's shutdown error is sent.
	networkContext, handlerContext context.Context
	stopNetwork, stopHandlers      context.CancelFunc
	activities                     sync.WaitGroup // goroutines, open connections and unanswered requests

	requestBudget *semaphore.Weighted // of requestBudgetBytes

	// downLogLimiter keeps the loss of a large region from logging a line for each of its nodes, on every other node.
	downLogLimiter *rate.Limiter

	isFenced     atomic.Bool
	handlerCount atomic.Int32
	probeCount   atomic.Int32        // dials to peers that are down
	outageProbes *semaphore.Weighted // those of them after a longOutage
	limitedDials *semaphore.Weighted // see maxLimitedDialCount

	dialDurations dialDurations

	selectionMutex    sync.Mutex // serializes selectPeers
	preconnectTrigger wait.Trigger

	mutex       sync.RWMutex
	peersByName map[string]*peer
	peers       []*peer // append-only
	isClosed    bool
}

var _ Caller = (*Transport)(nil)

// NewTransport returns a Transport that can send at once. The caller must Close it.
func NewTransport(options Options) (*Transport, error) {
	loops := options.Loops
	if loops == nil {
		var err error
		loops, err = eventloop.NewGroup(eventloop.Options{MaxLoopCount: 1, HasSockets: true})
		if err != nil {
			return nil, fmt.Errorf("create RPC transport: %w", err)
		}
	}
	transport := &Transport{
		loops:             loops,
		downLogLimiter:    rate.NewLimiter(rate.Every(downLogInterval), downLogBurstCount),
		options:           applyDefaults(options),
		origin:            time.Now(),
		incarnation:       rand.Uint64() | 1,
		metrics:           newMetrics(options.Registerer),
		preconnectTrigger: wait.NewTrigger(),
		requestBudget:     semaphore.NewWeighted(requestBudgetBytes),
		limitedDials:      semaphore.NewWeighted(maxLimitedDialCount),
		outageProbes:      semaphore.NewWeighted(maxOutageProbeCount),
		peersByName:       make(map[string]*peer),
	}
	transport.networkContext, transport.stopNetwork = context.WithCancel(context.Background())
	transport.handlerContext, transport.stopHandlers = context.WithCancel(context.Background())
	transport.monitor.alarm = newAlarm(transport.origin)
	transport.activities.Go(func() { transport.monitor.run(transport.networkContext, transport) })
	transport.activities.Go(transport.runPreconnect)
	return transport, nil
}

func applyDefaults(options Options) Options {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.GetEpoch == nil {
		options.GetEpoch = func() uint64 { return 0 }
	}
	if options.GetFormatVersion == nil {
		options.GetFormatVersion = func() clustermap.FormatVersion { return clustermap.NewestFormatVersion }
	}
	if options.OnRecovery == nil {
		options.OnRecovery = func(string) {}
	}
	if options.OnRefusal == nil {
		options.OnRefusal = func(string) {}
	}
	if options.Handler == nil {
		options.Handler = func(context.Context, Incoming) ([]byte, error) { return nil, errors.New("peer serves no calls") }
	}
	return options
}

// GetPeer implements Directory.
func (transport *Transport) GetPeer(name string) Peer { return transport.getPeer(name) }

// Send implements Caller.
func (transport *Transport) Send(request Request, done func(Response)) (cancel func()) {
	return transport.getPeer(request.Peer).Send(request, done)
}

// GetHealth implements Caller.
func (transport *Transport) GetHealth(peerName string) health.State {
	return transport.getPeer(peerName).GetHealth()
}

// GetRoundTrip implements Caller.
func (transport *Transport) GetRoundTrip(peerName string) time.Duration {
	return transport.getPeer(peerName).GetRoundTrip()
}

// KeepConnected replaces the set of peers whose interactive connection is opened now and stays open, as does the
// bulk one between regions.
// A connection that opens on demand closes after ten minutes without calls.
func (transport *Transport) KeepConnected(peerNames []string) {
	transport.selectPeers(peerNames, func(known *peer, isSelected bool) {
		known.isPersistent = isSelected
		known.openIfPersistentLocked(transport.readClock())
	})
}

// selectPeers calls update for every peer, under its mutex.
func (transport *Transport) selectPeers(peerNames []string, update func(known *peer, isSelected bool)) {
	transport.selectionMutex.Lock()
	defer transport.selectionMutex.Unlock()
	isSelected := make(map[*peer]bool, len(peerNames))
	for _, name := range peerNames {
		isSelected[transport.getPeer(name)] = true
	}
	for _, known := range transport.listPeers() {
		known.mutex.Lock()
		update(known, isSelected[known])
		known.mutex.Unlock()
	}
}

// Close fails outstanding calls with ErrClosed, closes all listeners and connections, ends the
// handlers' context and waits for them. It must not be called from a handler or a callback.
func (transport *Transport) Close() error {
	transport.mutex.Lock()
	transport.isClosed = true
	transport.mutex.Unlock()
	for _, known := range transport.listPeers() {
		known.close()
	}
	transport.stopNetwork()
	transport.stopHandlers()
	transport.workers.Close()
	transport.activities.Wait()
	if transport.options.Loops == nil {
		transport.loops.Close()
	}
	return nil
}

func (transport *Transport) readClock() instant { return time.Since(transport.origin) }

func (transport *Transport) findPeer(name string) *peer {
	transport.mutex.RLock()
	defer transport.mutex.RUnlock()
	return transport.peersByName[name]
}

func (transport *Transport) listPeers() []*peer {
	transport.mutex.RLock()
	defer transport.mutex.RUnlock()
	return transport.peers
}

// getPeer adds the peer if it is new.
func (transport *Transport) getPeer(name string) *peer {
	if known := transport.findPeer(name); known != nil {
		return known
	}
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	if transport.peersByName[name] == nil {
		added := &peer{transport: transport, name: name, isClosed: transport.isClosed}
		added.checkAt.Store(int64(never))
		transport.peersByName[name], transport.peers = added, append(transport.peers, added)
	}
	return transport.peersByName[name]
}

// addActivity makes Close wait for one more activities.Done, unless Close has begun.
func (transport *Transport) addActivity() bool {
	transport.mutex.RLock()
	defer transport.mutex.RUnlock()
	if !transport.isClosed {
		transport.activities.Add(1)
	}
	return !transport.isClosed
}

// startGoroutine runs action on a goroutine for which Close waits, unless Close has begun.
func (transport *Transport) startGoroutine(action func()) bool {
	if !transport.addActivity() {
		return false
	}
	go func() {
		defer transport.activities.Done()
		action()
	}()
	return true
}
