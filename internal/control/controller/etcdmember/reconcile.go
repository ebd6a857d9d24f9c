package etcdmember

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// ListVoters returns the names of the members that are not learners.
func (m *Member) ListVoters() (names []string) {
	for _, member := range m.server.Cluster().Members() {
		if !member.IsLearner {
			names = append(names, member.Name)
		}
	}
	return names
}

// GetID returns this member's ID. A controller gets a new one whenever it joins.
func (m *Member) GetID() uint64 { return uint64(m.server.MemberID()) }

// ListMemberIDs returns the IDs of the voters and the learners.
func (m *Member) ListMemberIDs() (ids []uint64) {
	for _, member := range m.server.Cluster().Members() {
		ids = append(ids, uint64(member.ID))
	}
	return ids
}

// ReconcileMembers removes the members that are not controllers of current, or have another peer URL there. A moved
// controller rejoins under a new member ID, so its former process cannot vote even if its directory was copied.
// It does nothing if the stored map is not current.
func (m *Member) ReconcileMembers(ctx context.Context, current *clustermap.Map) error {
	m.reconfigurationMutex.Lock()
	defer m.reconfigurationMutex.Unlock()
	// The members are read before the epoch. The map that adds a controller precedes its member in the log,
	// so a member that current lacks was removed from the map, and not added to a later one.
	members := m.server.Cluster().Members()
	epoch, err := m.readEpoch(ctx, clientv3.WithSerializable())
	if err != nil || epoch != current.Epoch {
		return err
	}
	for _, member := range members {
		if isCurrentMember(current, member) {
			continue
		}
		if _, err := m.server.RemoveMember(ctx, uint64(member.ID)); err != nil {
			return fmt.Errorf("remove etcd member: name=%s epoch=%d: %w", member.Name, current.Epoch, err)
		}
	}
	return nil
}

// HasFormerVoter reports whether ReconcileMembers has yet to remove a voter.
func (m *Member) HasFormerVoter(current *clustermap.Map) bool {
	return slices.ContainsFunc(m.server.Cluster().Members(), func(member *membership.Member) bool {
		return !member.IsLearner && !isCurrentMember(current, member)
	})
}

func isCurrentMember(current *clustermap.Map, member *membership.Member) bool {
	index, isController := protocol.FindController(current, member.Name)
	if !isController {
		return false
	}
	peerURLs, err := parsePeerURL(current.Controllers[index])
	return err == nil && slices.Equal(member.PeerURLs, peerURLs.StringSlice())
}
