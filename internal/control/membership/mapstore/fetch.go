package mapstore

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

const (
	fetchTimeout = 10 * time.Second
	epochTimeout = 1500 * time.Millisecond
	// coalesceTimeout is how long a caller waits for a fetch from another peer before it starts its own.
	coalesceTimeout = 250 * time.Millisecond
	// maxFetchCount bounds the concurrent fetches.
	maxFetchCount = 4
	// maxAttemptCount bounds the fetches that one CatchUp starts or waits for.
	maxAttemptCount = 40
)

// fetch is one transfer in progress. err is valid once done is closed.
type fetch struct {
	peer      string
	startedAt time.Time
	done      chan struct{}
	err       error
}

// CatchUp returns once the installed map is at epoch or later, fetching it from peer if necessary.
// Concurrent calls share one fetch, but a stalled peer delays callers that name another by coalesceTimeout only.
// It fails at once while no directory accepts a map.
func (s *Store) CatchUp(ctx context.Context, caller rpc.Caller, peer string, epoch clustermap.Epoch) error {
	for attempt := 0; s.GetMap().Epoch < epoch; attempt++ {
		if attempt == maxAttemptCount {
			return fmt.Errorf("fetch map: peer=%s epoch=%d: still behind after attemptCount=%d", peer, epoch, attempt)
		}
		if err := s.checkPersistable(); err != nil {
			return fmt.Errorf("fetch map: peer=%s epoch=%d: %w", peer, epoch, err)
		}
		shared, isStarter := s.joinFetch(peer)
		if isStarter {
			shared.err = s.fetchMap(ctx, caller, peer)
			s.finishFetch(shared)
			return s.checkFetch(shared, epoch)
		}
		select {
		case <-shared.done:
			if shared.peer == peer && shared.err != nil && caller.GetHealth(peer) >= health.Unresponsive {
				return s.checkFetch(shared, epoch)
			}
		case <-time.After(coalesceTimeout):
		case <-ctx.Done():
			return fmt.Errorf("fetch map: peer=%s epoch=%d: %w", peer, epoch, ctx.Err())
		}
	}
	return nil
}

// FetchNewerMap installs the map of peer if that is newer, and reports whether peer has answered.
func (s *Store) FetchNewerMap(ctx context.Context, caller rpc.Caller, peer string) (hasAnswered bool) {
	state, err := protocol.Call[protocol.MapState](ctx, caller, peer, protocol.MethodGetEpoch, epochTimeout, struct{}{})
	if err != nil {
		return false
	}
	if err := s.CatchUp(ctx, caller, peer, state.Epoch); err != nil && ctx.Err() == nil {
		s.options.Logger.Warn("cannot update the cluster map", "error", err)
	}
	return true
}

func (s *Store) checkFetch(finished *fetch, epoch clustermap.Epoch) error {
	installedEpoch := s.GetMap().Epoch
	switch {
	case installedEpoch >= epoch:
		return nil
	case finished.err != nil:
		return fmt.Errorf("fetch map: peer=%s epoch=%d: %w", finished.peer, epoch, finished.err)
	default:
		return fmt.Errorf("fetch map: peer=%s supplied epoch=%d instead of expectedEpoch=%d", finished.peer, installedEpoch, epoch)
	}
}

// joinFetch returns a fetch to wait for, or registers a new one that the caller must run.
func (s *Store) joinFetch(peer string) (shared *fetch, isStarter bool) {
	s.fetchMutex.Lock()
	defer s.fetchMutex.Unlock()
	if running := s.fetches[peer]; running != nil {
		return running, false
	}
	for _, running := range s.fetches {
		if time.Since(running.startedAt) < coalesceTimeout || len(s.fetches) >= maxFetchCount {
			return running, false
		}
	}
	started := &fetch{peer: peer, startedAt: time.Now(), done: make(chan struct{})}
	s.fetches[peer] = started
	return started, true
}

func (s *Store) finishFetch(finished *fetch) {
	s.fetchMutex.Lock()
	defer s.fetchMutex.Unlock()
	delete(s.fetches, finished.peer)
	close(finished.done)
}

// fetchMap installs the map of peer. If its deltas do not apply, it fetches the complete map.
func (s *Store) fetchMap(ctx context.Context, caller rpc.Caller, peer string) error {
	base := s.GetMap()
	update, err := requestUpdate(ctx, caller, peer, base.Epoch)
	if err != nil {
		return err
	}
	next, err := applyUpdate(base, update)
	if err != nil {
		s.options.Logger.Warn("map update does not apply; fetching the complete map", "peer", peer, "error", err)
		if update, err = requestUpdate(ctx, caller, peer, 0); err != nil {
			return err
		}
		if next, err = applyUpdate(base, update); err != nil {
			return err
		}
	}
	return s.Install(next)
}

func requestUpdate(ctx context.Context, caller rpc.Caller, peer string, baseEpoch clustermap.Epoch) ([]byte, error) {
	body, err := json.Marshal(protocol.EpochMessage{Epoch: baseEpoch})
	if err != nil {
		return nil, err
	}
	response := rpc.Call(ctx, caller, rpc.Request{Peer: peer, Method: protocol.MethodFetchMap, Class: rpc.ClassInteractive, Timeout: fetchTimeout, Body: body})
	return response.Body, response.Err
}

// HandleRPC serves the methods that both nodes and controllers have.
func (s *Store) HandleRPC(incoming rpc.Incoming) ([]byte, error) {
	switch incoming.Method {
	case protocol.MethodFetchMap:
		var request protocol.EpochMessage
		if err := json.Unmarshal(incoming.Body, &request); err != nil {
			return nil, fmt.Errorf("decode map request: peer=%s: %w", incoming.Peer, err)
		}
		return s.EncodeUpdate(request.Epoch), nil
	case protocol.MethodGetEpoch:
		return json.Marshal(s.GetState())
	case protocol.MethodReserveGeneration:
		return protocol.Serve(incoming, s.ReserveGeneration)
	case protocol.MethodPrepareUpgrade:
		return protocol.Serve(incoming, s.PrepareUpgrade)
	default:
		return nil, fmt.Errorf("serve control plane request: peer=%s: unknown method=%d", incoming.Peer, incoming.Method)
	}
}
