package clustermap

// A node is its disks, not its address. From FormatVersion4 the map names those disks, and only their answers count toward a
// quorum. spec/identity checks the protocol, and journal/disk-identity.md gives its reasons.

// DiskOrigin says how a set of disks may become the one that the map names.
type DiskOrigin uint8

const (
	// OriginReplacement is that of empty or copied disks. They count only once the map names them, and they have caught up since.
	OriginReplacement DiskOrigin = iota
	// OriginFirst is that of disks with no known predecessor. They count while the map names none, and replace earlier ones.
	OriginFirst
	// OriginUpgraded is that of disks from before release 0.7.0. They count while the map names none, and are otherwise superseded.
	OriginUpgraded
)

// DiskIdentity is what a node's disks record about themselves.
type DiskIdentity struct {
	ID     uint64     `json:"id"` // Not 0. Its upper bits are the time of its drawing, and the others are random.
	Origin DiskOrigin `json:"origin"`
	// ProposedAt is the epoch of the first map that disks without a commit have found to be the newest, or 0.
	ProposedAt Epoch `json:"proposed_at,omitempty"`
	// CommittedAt is the highest Node.DiskEpoch that the disks have seen with their ID, or 0.
	CommittedAt Epoch `json:"committed_at,omitempty"`
}

// NeedsCatchUp reports whether other disks may acknowledge writes for the node until the next commit of these.
func (identity DiskIdentity) NeedsCatchUp() bool {
	return identity.Origin == OriginReplacement || identity.CommittedAt != 0
}

// IdentityStatus is the relation of a set of disks to the node's entry in one map.
type IdentityStatus uint8

const (
	// IdentityCurrent means that the disks are the node.
	IdentityCurrent IdentityStatus = iota
	// IdentityPending means that they await a commit. They serve and are repaired, but count toward no quorum.
	IdentityPending
	// IdentitySuperseded means that later disks have been committed. It is final.
	IdentitySuperseded
)

// HasIdentity reports whether the map names the node's disks.
func (node *Node) HasIdentity() bool { return node.DiskEpoch != 0 }

// GetIdentityStatus returns the status of the disks of node that have identity.
func (m *Map) GetIdentityStatus(node NodeIndex, identity DiskIdentity) IdentityStatus {
	entry := &m.Nodes[node]
	switch {
	// The map predates the commit, or a recovery of the controllers has lost it.
	case entry.IsJoining || entry.DiskEpoch < identity.CommittedAt:
		return IdentityPending
	case !entry.HasIdentity():
		if identity.Origin == OriginReplacement && m.AllowsFormat(FormatVersion4) {
			return IdentityPending
		}
		return IdentityCurrent
	case entry.DiskID == identity.ID:
		if entry.DiskEpoch > identity.CommittedAt && identity.NeedsCatchUp() {
			return IdentityPending // The node has yet to withdraw what it claimed before the commit.
		}
		return IdentityCurrent
	case identity.CommittedAt != 0 || identity.Origin == OriginUpgraded:
		return IdentitySuperseded
	// Later disks were committed while these waited. The clocks decide only between two sets of disks that both had no commit.
	case entry.DiskID > identity.ID && (identity.Origin == OriginFirst || identity.ProposedAt != 0 && entry.DiskEpoch > identity.ProposedAt):
		return IdentitySuperseded
	}
	return IdentityPending
}

// IdentityProposal asks the controllers to name a set of disks in the map.
type IdentityProposal struct {
	DiskID uint64 `json:"disk_id"`
	// ReplacedEpoch is the Node.DiskEpoch of the proposer's map. Any other commit voids the proposal.
	ReplacedEpoch Epoch `json:"replaced_epoch,omitempty"`
	// RegisteredDiskID is the Node.DiskID of the proposer's map. A registration voids the proposal too, because it may tell the
	// proposer that its disks are the node's first.
	RegisteredDiskID uint64 `json:"registered_disk_id,omitempty"`
	// IsReplacement is DiskIdentity.NeedsCatchUp.
	IsReplacement bool `json:"is_replacement,omitempty"`
}

// ProposeIdentity returns the proposal that the disks of node with identity make under m, or nil.
func (m *Map) ProposeIdentity(node NodeIndex, identity DiskIdentity) *IdentityProposal {
	entry := &m.Nodes[node]
	proposal := &IdentityProposal{DiskID: identity.ID, ReplacedEpoch: entry.DiskEpoch, RegisteredDiskID: entry.DiskID, IsReplacement: identity.NeedsCatchUp()}
	isCommitted := entry.HasIdentity() && entry.DiskID == identity.ID && entry.DiskEpoch >= identity.CommittedAt
	if isCommitted || m.GetIdentityStatus(node, identity) == IdentitySuperseded || !m.AcceptsProposal(node, *proposal) {
		return nil
	}
	return proposal
}

// AcceptsProposal reports whether CommitIdentities would apply proposal.
func (m *Map) AcceptsProposal(node NodeIndex, proposal IdentityProposal) bool {
	if !m.AllowsFormat(FormatVersion4) || !m.hasNode(node) {
		return false
	}
	entry := &m.Nodes[node]
	if !entry.HasIdentity() && proposal.RegisteredDiskID != entry.DiskID {
		return false
	}
	return proposal.DiskID != 0 && proposal.ReplacedEpoch == entry.DiskEpoch && (proposal.IsReplacement || !entry.HasIdentity()) &&
		!entry.IsJoining && entry.State != StateRemoved
}

// CommitIdentities returns the map of the next epoch, which names the disks of the accepted proposals, or nil if there are none.
//
// A replacement raises the version of the node's groups, as a move of its slots would. So every write that the former disks
// have helped to acknowledge is on a holder of each read quorum by the time that this holder answers the replacement.
func (m *Map) CommitIdentities(proposals map[NodeIndex]IdentityProposal) *Map {
	var next *Map
	for node, proposal := range proposals {
		if !m.AcceptsProposal(node, proposal) {
			continue
		}
		if next == nil {
			next = m.cloneSharingSlots()
			next.Epoch++
		}
		next.Nodes[node].DiskID, next.Nodes[node].DiskEpoch = proposal.DiskID, next.Epoch
		if proposal.IsReplacement {
			for _, group := range m.GetNodeGroups(node) {
				next.Groups[group].RaiseVersion(next.Epoch, 0)
			}
		}
	}
	return next
}
