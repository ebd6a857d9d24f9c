package etcdmember

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdconfig "go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

const (
	admissionPollInterval = 100 * time.Millisecond
	maxAdmissionPollCount = 30
)

// Admission permits one start of a learner with an empty log.
type Admission struct {
	MemberID uint64   `json:"member_id"`
	PeerURLs []string `json:"peer_urls"` // of the other members
}

// Admit removes the member of controller, if any, and adds a learner with a new ID in its place.
// The old ID can never vote again, so votes and entries that it has forgotten do no harm.
func (m *Member) Admit(ctx context.Context, controller clustermap.Controller) (Admission, error) {
	peerURLs, err := parsePeerURL(controller)
	if err != nil {
		return Admission{}, err
	}
	m.reconfigurationMutex.Lock()
	defer m.reconfigurationMutex.Unlock()
	for _, member := range m.server.Cluster().Members() {
		if member.Name != controller.Name {
			continue
		}
		if _, err := m.server.RemoveMember(ctx, uint64(member.ID)); err != nil {
			return Admission{}, fmt.Errorf("remove etcd member: name=%s: %w", member.Name, err)
		}
	}
	// The ID is a hash of these arguments. It takes the time in seconds only, so the index makes it unique.
	now := time.Now()
	learner := membership.NewMemberAsLearner(controller.Name, peerURLs, fmt.Sprintf("%d/", m.server.AppliedIndex()), &now)
	members, err := m.server.AddMember(ctx, *learner)
	if err != nil {
		return Admission{}, fmt.Errorf("add etcd learner: name=%s: %w", controller.Name, err)
	}
	admission := Admission{MemberID: uint64(learner.ID)}
	for _, member := range members {
		if member.ID != learner.ID {
			admission.PeerURLs = append(admission.PeerURLs, member.PeerURLs...)
		}
	}
	return admission, nil
}

// PromoteLearners gives a vote to each learner that has caught up and for which isRunning is true.
func (m *Member) PromoteLearners(ctx context.Context, isRunning func(name string) bool) error {
	m.reconfigurationMutex.Lock()
	defer m.reconfigurationMutex.Unlock()
	for _, member := range m.server.Cluster().Members() {
		// A learner publishes its client URLs once it has applied the log.
		if !member.IsLearner || len(member.ClientURLs) == 0 || !isRunning(member.Name) {
			continue
		}
		if _, err := m.server.PromoteMember(ctx, uint64(member.ID)); err != nil && !errors.Is(err, etcderrors.ErrLearnerNotReady) {
			return fmt.Errorf("promote etcd learner: name=%s: %w", member.Name, err)
		}
	}
	return nil
}

// Join starts the learner that admission names. options.Directory must not exist.
func Join(ctx context.Context, options Options, admission Admission) (*Member, error) {
	configuration, err := newServerConfig(options)
	if err != nil {
		return nil, err
	}
	members, err := waitForAdmission(ctx, configuration, admission)
	if err != nil {
		return nil, err
	}
	for _, member := range members {
		if configuration.InitialPeerURLsMap[member.Name], err = types.NewURLs(member.PeerURLs); err != nil {
			return nil, fmt.Errorf("join etcd: member=%s: %w", member.Name, err)
		}
	}
	return startMember(options, configuration, admission.MemberID)
}

// waitForAdmission returns the members once the peer that etcd will ask for them lists the learner.
// etcd takes its member ID from the first peer that answers, in URL order, and a follower lags behind the leader.
func waitForAdmission(ctx context.Context, configuration etcdconfig.ServerConfig, admission Admission) ([]*membership.Member, error) {
	roundTripper, err := rafthttp.NewRoundTripper(configuration.PeerTLSInfo, configuration.PeerDialTimeout())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	peerURLs := slices.Sorted(slices.Values(admission.PeerURLs))
	for range maxAdmissionPollCount {
		cluster, err := etcdserver.GetClusterFromRemotePeers(configuration.Logger, peerURLs, roundTripper)
		if err != nil {
			return nil, fmt.Errorf("join etcd: peerURLs=%q: %w", peerURLs, err)
		}
		if cluster.Member(types.ID(admission.MemberID)) != nil {
			return cluster.Members(), nil
		}
		select {
		case <-time.After(admissionPollInterval):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, fmt.Errorf("join etcd: peerURLs=%q do not list memberID=%x", peerURLs, admission.MemberID)
}

// ReadLastIndex returns the index of the last Raft entry in the directory of a stopped member.
func ReadLastIndex(directory string) (uint64, error) {
	logDirectory := datadir.ToWALDir(directory)
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), logDirectory)
	if err != nil {
		return 0, fmt.Errorf("read Raft log: directory=%q: %w", logDirectory, err)
	}
	if len(snapshots) == 0 {
		return 0, fmt.Errorf("read Raft log: directory=%q has no snapshot record", logDirectory)
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), logDirectory, snapshot)
	if err != nil {
		return 0, fmt.Errorf("read Raft log: directory=%q: %w", logDirectory, err)
	}
	defer log.Close()
	_, _, entries, err := log.ReadAll()
	if err != nil {
		return 0, fmt.Errorf("read Raft log: directory=%q: %w", logDirectory, err)
	}
	if len(entries) == 0 {
		return snapshot.GetIndex(), nil
	}
	return entries[len(entries)-1].GetIndex(), nil
}
