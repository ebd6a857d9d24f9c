package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

const (
	localRoundTrip       = 400 * time.Microsecond
	crossRegionRoundTrip = 80 * time.Millisecond
	// frameBytes is the unit in which concurrent messages share a limited link.
	frameBytes = 64 << 10
	// maxSmallBytes is the largest message whose transfer time counts toward timeouts.
	maxSmallBytes = 16 << 10
	maxStall      = 15 * time.Second
	// The response timeouts after which package rpc changes a peer's health, beyond the round trip.
	suspectTimeout      = 30 * time.Millisecond
	unresponsiveTimeout = 300 * time.Millisecond
	downTimeout         = 3 * time.Second
	timeoutResolution   = 8 * time.Millisecond
	maxProbeDelay       = 500 * time.Millisecond
)

// errInjected, returned by an interceptor, breaks a call or fails a write.
var errInjected = errors.New("injected fault")

// network is the state of the links. Like TCP, a link that is cut or leads to a paused process
// holds its messages, and delivers them late, even after the caller has given up.
type network struct {
	cutCounts [clustermap.RegionCount][clustermap.RegionCount]int
	// linkBytesPerSecond limits each direction between two regions, unless it is 0.
	linkBytesPerSecond int64
	linkIdleAt         [clustermap.RegionCount][clustermap.RegionCount]time.Time
	crossRegionBytes   int64 // Carried by limited links.
	// Each message is lost with lossRate, and each message or write is stalled with stallRate.
	lossRate, stallRate float64
	messageFaultCount   int
	bodies              *buffer.Pool
	lastLossAt          time.Time
	changed             chan struct{} // Closed and replaced whenever a link or a process changes state.
}

func newNetwork() network { return network{bodies: &buffer.Pool{}, changed: make(chan struct{})} }

// step is a point at which a test can delay, fail or crash a process: before or after a write, after
// it has received a request, or before it receives a response.
type step struct {
	process    *process
	caller     *process           // Nil unless the step is a request.
	write      *memorystore.Write // Nil for a message.
	method     uint8
	isResponse bool
	// requestBytes is the encoded size of a request.
	requestBytes int
}

// peerState is one process's connections to one peer, and its failure detector. It implements rpc.Peer.
type peerState struct {
	process     *process
	target      *node
	health      health.State
	isMonitored bool
	calls       []*call
	connections [2]connection // By rpc.Class.
	calledAt    time.Time     // The arrival of the peer's latest request.
}

// connection measures the time during which a large message is under way on a limited link.
type connection struct {
	transferCount   int
	transferTime    time.Duration
	measuredAt      time.Time
	transferEndedAt time.Time
	progressAt      time.Time // The latest response, or end of a transfer.
}

func (connection *connection) getTransferTimeLocked() time.Duration {
	if connection.transferCount > 0 {
		connection.transferTime += time.Since(connection.measuredAt)
	}
	connection.measuredAt = time.Now()
	return connection.transferTime
}

func (connection *connection) addTransfersLocked(count int) {
	connection.getTransferTimeLocked()
	if connection.transferCount += count; count < 0 {
		connection.progressAt, connection.transferEndedAt = time.Now(), time.Now()
	}
}

type call struct {
	rpc.Cancellation
	done             func(rpc.Response) // Nil once the call has ended.
	connection       *connection
	sentAt           time.Time
	expiry           health.CallTimer // Its origin is sentAt.
	timer            *time.Timer
	handlerStartedAt time.Time // Zero unless the handler is running.
}

func (cluster *cluster) setInterceptor(interceptor func(step) error) {
	cluster.withLock(func() { cluster.interceptor = interceptor })
}

func (cluster *cluster) intercept(current step) error {
	var interceptor func(step) error
	cluster.withLock(func() { interceptor = cluster.interceptor })
	if interceptor == nil {
		return nil
	}
	return interceptor(current)
}

// waitUntil returns once isSatisfied, which runs under the mutex, or once the run has ended.
func (cluster *cluster) waitUntil(isSatisfied func() bool) {
	for {
		cluster.mutex.Lock()
		if isSatisfied() || cluster.ctx.Err() != nil {
			cluster.mutex.Unlock()
			return
		}
		changed, jitter := cluster.changed, cluster.drawDurationLocked(time.Millisecond)
		cluster.mutex.Unlock()
		<-changed
		time.Sleep(jitter)
	}
}

func (cluster *cluster) drawDurationLocked(limit time.Duration) time.Duration {
	return 1 + time.Duration(cluster.random.Int64N(int64(limit)))
}

func (cluster *cluster) drawStallLocked() time.Duration {
	if cluster.random.Float64() >= cluster.stallRate {
		return 0
	}
	return cluster.drawDurationLocked(maxStall >> cluster.random.IntN(8))
}

func (cluster *cluster) drawDiskLatency() time.Duration {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return cluster.drawDurationLocked(4*time.Millisecond) + cluster.drawStallLocked()
}

func getRoundTrip(source, target *node) time.Duration {
	if source.region == target.region {
		return localRoundTrip
	}
	return crossRegionRoundTrip
}

func (cluster *cluster) isCutLocked(source, target *node) bool {
	return cluster.cutCounts[source.region][target.region] > 0
}

func (cluster *cluster) isReachableLocked(source, target *node) bool {
	return target.process != nil && target.process.isRunningLocked() && !cluster.isCutLocked(source, target)
}

// handleTopologyChangeLocked wakes whatever waits for a link, and lets the failure detectors notice.
func (cluster *cluster) handleTopologyChangeLocked() {
	close(cluster.changed)
	cluster.changed = make(chan struct{})
	cluster.updateConnectivityLocked()
	for _, source := range cluster.nodes {
		for _, target := range cluster.nodes {
			if source.process != nil && source != target {
				source.process.startMonitorLocked(target)
			}
		}
	}
}

func (process *process) getPeerLocked(target *node) *peerState {
	if process.peers[target] == nil {
		process.peers[target] = &peerState{process: process, target: target}
	}
	return process.peers[target]
}

func (process *process) findNodeLocked(name string) *node {
	index, _ := process.cluster.currentMap.FindNode(name)
	return process.cluster.nodes[index]
}

// GetPeer implements rpc.Directory.
func (process *process) GetPeer(name string) rpc.Peer {
	process.cluster.mutex.Lock()
	defer process.cluster.mutex.Unlock()
	return process.getPeerLocked(process.findNodeLocked(name))
}

func (state *peerState) GetHealth() health.State {
	state.process.cluster.mutex.Lock()
	defer state.process.cluster.mutex.Unlock()
	return state.health
}

func (state *peerState) GetRoundTrip() time.Duration {
	return getRoundTrip(state.process.node, state.target)
}

func (state *peerState) GetSilenceDuration() time.Duration {
	state.process.cluster.mutex.Lock()
	defer state.process.cluster.mutex.Unlock()
	interactive, bulk := &state.connections[rpc.ClassInteractive], &state.connections[rpc.ClassBulk]
	if interactive.transferCount+bulk.transferCount > 0 {
		return 0
	}
	return min(time.Since(interactive.progressAt), time.Since(bulk.progressAt))
}

func (state *peerState) GetBulkSilenceDuration() time.Duration {
	state.process.cluster.mutex.Lock()
	defer state.process.cluster.mutex.Unlock()
	if bulk := &state.connections[rpc.ClassBulk]; bulk.transferCount == 0 {
		return time.Since(bulk.progressAt)
	}
	return 0
}

func (state *peerState) GetSendIdleDuration() time.Duration {
	state.process.cluster.mutex.Lock()
	defer state.process.cluster.mutex.Unlock()
	if bulk := &state.connections[rpc.ClassBulk]; bulk.transferCount == 0 {
		return time.Since(bulk.transferEndedAt)
	}
	return 0
}

func (state *peerState) GetCallIdleDuration() time.Duration {
	state.process.cluster.mutex.Lock()
	defer state.process.cluster.mutex.Unlock()
	return time.Since(state.calledAt)
}

func (state *peerState) IsConnected() bool { return true }

func (state *peerState) Send(request rpc.Request, done func(rpc.Response)) (cancel func()) {
	process := state.process
	process.cluster.mutex.Lock()
	if process.ctx.Err() != nil || state.health == health.Down {
		process.cluster.mutex.Unlock()
		done(rpc.Response{Err: rpc.ErrPeerDown})
		return func() {}
	}
	started := &call{done: done, connection: &state.connections[request.Class], sentAt: time.Now()}
	started.expiry = health.StartCallTimer(request.Timeout, 0, started.connection.getTransferTimeLocked())
	started.timer = time.AfterFunc(request.Timeout, func() { state.checkTimeout(started) })
	state.calls = append(state.calls, started)
	process.startMonitorLocked(state.target)
	server := state.target.process
	if state.target.former != nil && state.target.outdatedRegion == process.region {
		server = state.target.former
	}
	process.cluster.mutex.Unlock()
	var vector buffer.Vector
	request.Encode(&vector)
	go func() {
		if response, isAnswered := process.exchange(server, started, request, &vector); isAnswered {
			process.endCall(state, started, response)
		}
	}()
	return func() { process.endCall(state, started, rpc.Response{Err: context.Canceled}) }
}

// checkTimeout applies the rule of package rpc. The server answers its part at once.
func (state *peerState) checkTimeout(pending *call) {
	isExpired := false
	state.process.cluster.withLock(func() {
		now, transferTime := time.Since(pending.sentAt), pending.connection.getTransferTimeLocked()
		isExpired = pending.expiry.IsExpired(now, transferTime) || pending.expiry.StartHandlerCheck(now) &&
			!pending.handlerStartedAt.IsZero() && time.Since(pending.handlerStartedAt) >= pending.expiry.Timeout
		if !isExpired && pending.done != nil {
			pending.timer.Reset(max(pending.expiry.GetNextCheck(transferTime)-now, timeoutResolution))
		}
	})
	if isExpired {
		state.process.endCall(state, pending, rpc.Response{Err: rpc.ErrTimeout})
	}
}

func (process *process) endCall(state *peerState, ended *call, response rpc.Response) {
	process.cluster.mutex.Lock()
	done := ended.done
	if ended.done = nil; response.Err == nil {
		ended.connection.progressAt = time.Now()
	}
	state.calls = slices.DeleteFunc(state.calls, func(other *call) bool { return other == ended })
	process.cluster.mutex.Unlock()
	if done != nil {
		ended.timer.Stop()
		ended.Cancel()
		done(response)
	}
}

func (process *process) failCallsLocked(state *peerState) {
	for _, pending := range state.calls {
		go process.endCall(state, pending, rpc.Response{Err: rpc.ErrPeerDown})
	}
}

// exchange carries one call. Without an answer, the call ends by its timeout or the failure detector.
func (process *process) exchange(server *process, started *call, request rpc.Request, vector *buffer.Vector) (response rpc.Response, isAnswered bool) {
	cluster := process.cluster
	if server == nil || !cluster.transmit(process, server, started, vector.GetSizeBytes()) {
		return rpc.Response{}, false
	}
	cluster.withLock(func() { started.handlerStartedAt, server.getPeerLocked(process.node).calledAt = time.Now(), time.Now() })
	if err := cluster.intercept(step{process: server, caller: process, method: request.Method, requestBytes: vector.GetSizeBytes()}); err != nil {
		return rpc.Response{Err: err}, true
	}
	if !cluster.waitUntilRunning(server) {
		return rpc.Response{}, false
	}
	defer context.AfterFunc(process.ctx, started.Cancel)() // A crash closes the connection.
	received := cluster.receiveBody(vector)
	_, response.Err = server.dataPath.Network.HandleRPC(server.ctx, rpc.Incoming{
		Peer: process.name, Method: request.Method, Class: request.Class, Epoch: request.Epoch, Body: received.Bytes(),
		Owner: received, Response: vector, Cancellation: &started.Cancellation,
	})
	cluster.withLock(func() { started.handlerStartedAt = time.Time{} })
	if response.Epoch = uint64(server.maps.GetMap().Epoch); response.Err != nil {
		response.Err = &rpc.RemoteError{Message: response.Err.Error()}
	}
	if !cluster.transmit(server, process, started, vector.GetSizeBytes()) {
		return rpc.Response{}, false
	}
	response.Owner = cluster.receiveBody(vector)
	response.Body = response.Owner.Bytes()
	if err := cluster.intercept(step{process: process, method: request.Method, isResponse: true}); err != nil {
		return rpc.Response{Err: fmt.Errorf("%w: %w", rpc.ErrPeerDown, err)}, true
	}
	return response, cluster.waitUntilRunning(process)
}

// receiveBody reads the sender's payloads as late as possible, so a test sees one that was freed too early.
func (cluster *cluster) receiveBody(vector *buffer.Vector) *buffer.Buffer {
	defer vector.Reset()
	received := cluster.bodies.Get(vector.GetSizeBytes())
	vector.ReadFull(received.Bytes())
	return received
}

// waitUntilRunning outlasts a pause, and reports false if the process has crashed.
func (cluster *cluster) waitUntilRunning(target *process) bool {
	cluster.waitUntil(func() bool { return target.isRunningLocked() || target.ctx.Err() != nil })
	return target.ctx.Err() == nil
}

// transmit takes the time of one message, and reports whether it arrives.
func (cluster *cluster) transmit(sender, receiver *process, current *call, sizeBytes int) bool {
	if !cluster.waitUntilRunning(sender) || !cluster.occupyLink(sender.node, receiver.node, current, sizeBytes) {
		return false
	}
	cluster.mutex.Lock()
	roundTrip := getRoundTrip(sender.node, receiver.node)
	latency := roundTrip/2 + cluster.drawDurationLocked(roundTrip/8) + cluster.drawStallLocked()
	isLost := cluster.random.Float64() < cluster.lossRate
	if isLost {
		cluster.lastLossAt = time.Now()
	}
	cluster.mutex.Unlock()
	time.Sleep(latency)
	cluster.waitUntil(func() bool { return !cluster.isCutLocked(sender.node, receiver.node) || sender.ctx.Err() != nil })
	cluster.withLock(func() { isLost = isLost || cluster.isCutLocked(sender.node, receiver.node) })
	return !isLost && cluster.waitUntilRunning(receiver)
}

// occupyLink takes the time that a message needs on a limited link, and reports false if its call was
// canceled first.
func (cluster *cluster) occupyLink(source, target *node, current *call, sizeBytes int) bool {
	var bytesPerSecond int64
	cluster.withLock(func() { bytesPerSecond = cluster.linkBytesPerSecond })
	if bytesPerSecond == 0 || source.region == target.region {
		return true
	}
	if sizeBytes > maxSmallBytes {
		cluster.withLock(func() { current.connection.addTransfersLocked(1) })
		defer cluster.withLock(func() { current.connection.addTransfersLocked(-1) })
	}
	for ; sizeBytes > 0 && !current.IsCanceled(); sizeBytes -= frameBytes {
		cluster.mutex.Lock()
		idleAt, sentBytes := &cluster.linkIdleAt[source.region][target.region], int64(min(sizeBytes, frameBytes))
		delay := max(time.Until(*idleAt), 0) + time.Duration(sentBytes*int64(time.Second)/bytesPerSecond)
		*idleAt, cluster.crossRegionBytes = time.Now().Add(delay), cluster.crossRegionBytes+sentBytes
		cluster.mutex.Unlock()
		time.Sleep(delay)
	}
	return sizeBytes <= 0
}

// startMonitorLocked starts the failure detector for a peer that cannot answer. As in package rpc,
// silence is noticed only while a call is outstanding, and a closed connection at once.
func (process *process) startMonitorLocked(target *node) {
	state := process.getPeerLocked(target)
	if state.isMonitored || process.cluster.isReachableLocked(process.node, target) || len(state.calls) == 0 && target.process != nil {
		return
	}
	state.isMonitored = true
	go process.monitorPeer(target, target.process, state)
}

// monitorPeer degrades the peer's health until it answers again. server is the process at the other
// end of the connection.
func (process *process) monitorPeer(target *node, server *process, state *peerState) {
	cluster, roundTrip := process.cluster, getRoundTrip(process.node, target)
	timeouts := [...]time.Duration{health.Responsive: suspectTimeout, health.Suspect: unresponsiveTimeout, health.Unresponsive: downTimeout}
	var peerHealth health.State
	for unresponsiveTime, isAnswered := time.Duration(0), false; !isAnswered && peerHealth < health.Down; {
		interval := min(roundTrip/2+unresponsiveTime/2+10*time.Millisecond, 250*time.Millisecond)
		if time.Sleep(interval); !cluster.waitUntilRunning(process) {
			return
		}
		unresponsiveTime += interval
		cluster.withLock(func() {
			isReset := (server == nil || server.ctx.Err() != nil) && !target.isPoweredOff && !cluster.isCutLocked(process.node, target)
			switch {
			case isReset:
				peerHealth = health.Down
			case cluster.isReachableLocked(process.node, target):
				isAnswered = true
			case unresponsiveTime > roundTrip+timeouts[peerHealth]:
				peerHealth++
			}
			if state.health = peerHealth; peerHealth == health.Down {
				process.failCallsLocked(state)
			}
		})
	}
	process.awaitRecovery(target, state, peerHealth)
}

func (process *process) awaitRecovery(target *node, state *peerState, peerHealth health.State) {
	cluster := process.cluster
	if peerHealth == health.Down {
		var probeDelay time.Duration
		cluster.waitUntil(func() bool {
			return process.ctx.Err() != nil || process.isRunningLocked() && cluster.isReachableLocked(process.node, target)
		})
		cluster.withLock(func() { probeDelay = cluster.drawDurationLocked(maxProbeDelay) })
		time.Sleep(2*getRoundTrip(process.node, target) + probeDelay)
	}
	if process.ctx.Err() != nil {
		return
	}
	cluster.withLock(func() {
		state.health, state.isMonitored = health.Responsive, false
		process.startMonitorLocked(target)
	})
	if peerHealth >= health.Unresponsive {
		process.dataPath.HandleRecovery(target.name)
	}
}
