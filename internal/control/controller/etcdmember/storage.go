package etcdmember

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

const (
	epochKey = "epoch"
	mapKey   = "map"
	// compactionInterval is the number of revisions after which the history is discarded.
	compactionInterval = 8
	readRetryInterval  = 100 * time.Millisecond
)

// ErrConflict reports that the stored map is not the one that a change was based on.
var ErrConflict = errors.New("the cluster map changed concurrently")

var errStopped = errors.New("etcd has stopped")

// ReadEpoch returns the epoch of the last committed map, or 0 before the first. It needs a quorum.
// An election fails the reads in progress, so it retries until ctx ends, which must have a deadline.
func (m *Member) ReadEpoch(ctx context.Context) (clustermap.Epoch, error) {
	for {
		epoch, err := m.readEpoch(ctx)
		if err == nil {
			return epoch, nil
		}
		select {
		case <-time.After(readRetryInterval):
		case <-m.server.StoppingNotify():
			return 0, err
		case <-ctx.Done():
			return 0, err
		}
	}
}

// getKey reads on a goroutine for which etcd's stop waits. A member stops itself when it is removed, and a read that meets
// its closed database panics.
func (m *Member) getKey(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		response *clientv3.GetResponse
		err      error
	}
	results := make(chan result, 1)
	m.server.GoAttach(func() {
		response, err := m.client.Get(ctx, key, options...)
		results <- result{response, err}
	})
	select {
	case read := <-results:
		return read.response, read.err
	case <-m.server.StoppingNotify():
		return nil, errStopped
	}
}

func (m *Member) readEpoch(ctx context.Context, options ...clientv3.OpOption) (clustermap.Epoch, error) {
	response, err := m.getKey(ctx, epochKey, options...)
	if err != nil {
		return 0, fmt.Errorf("read the map epoch from etcd: %w", err)
	}
	if len(response.Kvs) == 0 {
		return 0, nil
	}
	epoch, err := strconv.ParseUint(string(response.Kvs[0].Value), 10, 64)
	return clustermap.Epoch(epoch), err
}

// ReadNewerMap returns this member's copy of the map, or nil unless it is newer than knownEpoch.
// The copy was committed, but may be outdated. It needs no quorum.
func (m *Member) ReadNewerMap(ctx context.Context, knownEpoch clustermap.Epoch) (*clustermap.Map, error) {
	if epoch, err := m.readEpoch(ctx, clientv3.WithSerializable()); err != nil || epoch <= knownEpoch {
		return nil, err
	}
	response, err := m.getKey(ctx, mapKey, clientv3.WithSerializable())
	if err != nil {
		return nil, fmt.Errorf("read the map from etcd: %w", err)
	}
	if len(response.Kvs) == 0 {
		return nil, fmt.Errorf("read the map from etcd: key=%q is missing", mapKey)
	}
	return clustermap.Decode(response.Kvs[0].Value)
}

// SwapMap commits next if the stored map is at baseEpoch; 0 means that none is stored.
// After an error other than ErrConflict, next may or may not be committed.
func (m *Member) SwapMap(ctx context.Context, baseEpoch clustermap.Epoch, next *clustermap.Map) error {
	if err := next.Validate(); err != nil {
		return fmt.Errorf("commit map: epoch=%d: %w", next.Epoch, err)
	}
	encodedMap := next.Encode()
	if next.Epoch <= baseEpoch || len(encodedMap) > MaxMapBytes {
		return fmt.Errorf("commit map: epoch=%d must exceed baseEpoch=%d, and sizeBytes=%d must not exceed %d", next.Epoch, baseEpoch, len(encodedMap), MaxMapBytes)
	}
	condition := clientv3.Compare(clientv3.Value(epochKey), "=", formatEpoch(baseEpoch))
	if baseEpoch == 0 {
		condition = clientv3.Compare(clientv3.Version(epochKey), "=", 0)
	}
	response, err := m.client.Txn(ctx).If(condition).
		Then(clientv3.OpPut(epochKey, formatEpoch(next.Epoch)), clientv3.OpPut(mapKey, string(encodedMap))).Commit()
	if err != nil {
		return fmt.Errorf("commit map: epoch=%d: %w", next.Epoch, err)
	}
	if !response.Succeeded {
		return fmt.Errorf("commit map: baseEpoch=%d: %w", baseEpoch, ErrConflict)
	}
	return nil
}

// CompactHistory discards the superseded maps, once there are compactionInterval of them.
func (m *Member) CompactHistory(ctx context.Context) error {
	revision := m.server.KV().Rev()
	if revision-m.server.KV().FirstRev() < compactionInterval {
		return nil
	}
	if _, err := m.client.Compact(ctx, revision); err != nil {
		return fmt.Errorf("compact etcd: revision=%d: %w", revision, err)
	}
	return nil
}

// ClearSpaceAlarms ends the NOSPACE alarms that a member of release 0.4.0 has raised. They are stored, and etcd never ends them.
func (m *Member) ClearSpaceAlarms(ctx context.Context) error {
	for _, alarm := range m.server.Alarms() {
		if alarm.Alarm != etcdserverpb.AlarmType_NOSPACE {
			continue
		}
		if _, err := m.client.AlarmDisarm(ctx, (*clientv3.AlarmMember)(alarm)); err != nil {
			return fmt.Errorf("clear etcd's NOSPACE alarm: memberID=%x: %w", alarm.MemberID, err)
		}
	}
	return nil
}

func formatEpoch(epoch clustermap.Epoch) string { return strconv.FormatUint(uint64(epoch), 10) }
