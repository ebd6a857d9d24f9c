package controller

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/control/controller/etcdmember"
	"github.com/coralreel/coralreel/internal/control/controller/liveness"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// Every controller polls every other. The interval plus the timeout is below relayWindow.
const (
	pollInterval = 500 * time.Millisecond
	pollTimeout  = 1500 * time.Millisecond
)

// exclusionRoundCount rounds take 10 s or more, which covers a join, and etcd's reconnection after a partition.
const exclusionRoundCount = 20

type pollRequest struct {
	IsLeader       bool   `json:"is_leader,omitempty"`
	Generation     uint64 `json:"generation,omitempty"`
	NeedsFreeBytes bool   `json:"needs_free_bytes,omitempty"`
}

type pollReply struct {
	Incarnation  uint64           `json:"incarnation"`
	Epoch        clustermap.Epoch `json:"epoch"`
	HighestEpoch clustermap.Epoch `json:"highest_epoch"`
	Responsive   liveness.NodeSet `json:"responsive,omitempty"`
	MoveReports  []moveReport     `json:"move_reports,omitempty"` // only for the leader

	// IsSampleSufficient means that HighestEpoch covers enough nodes.
	IsSampleSufficient bool `json:"is_sample_sufficient,omitempty"`

	HighestFormatVersion clustermap.FormatVersion        `json:"highest_format_version"`
	FreeBytes            map[clustermap.NodeIndex]int64  `json:"free_bytes,omitempty"`
	StoredBytes          map[clustermap.NodeIndex]int64  `json:"stored_bytes,omitempty"`
	UploadCounts         map[clustermap.NodeIndex]int64  `json:"upload_counts,omitempty"`
	DiskIDs              map[clustermap.NodeIndex]uint64 `json:"disk_ids,omitempty"` // only for the leader

	Proposals map[clustermap.NodeIndex]clustermap.IdentityProposal `json:"proposals,omitempty"` // only for the leader

	PersistedEpochs map[clustermap.NodeIndex]clustermap.Epoch `json:"persisted_epochs,omitempty"` // only for the leader

	// RequesterIncarnation is what the responder's last poll found at the requester's address, or 0.
	RequesterIncarnation uint64 `json:"requester_incarnation"`
	IsUnused             bool   `json:"is_unused,omitempty"` // see identity.IsUnused

	// The remaining fields are set only if the responder runs a member of the requester's generation.
	IsMember     bool     `json:"is_member,omitempty"`
	IsVoter      bool     `json:"is_voter,omitempty"`
	IsLeader     bool     `json:"is_leader,omitempty"`
	HasLeader    bool     `json:"has_leader,omitempty"` // false for a learner
	AppliedIndex uint64   `json:"applied_index,omitempty"`
	MemberIDs    []uint64 `json:"member_ids,omitempty"` // only from the leader
	// NeedsRestart is true until the member can dial the requester.
	NeedsRestart bool `json:"needs_restart,omitempty"`
	// RequiredIndex is the index that the requester's log must reach if its disk is current.
	RequiredIndex uint64 `json:"required_index,omitempty"`
}

// pollRound is the immutable result of one poll of all controllers.
type pollRound struct {
	generation         uint64
	session            *session             // at the start of the round; may be nil
	replies            map[string]pollReply // of those that answered, this controller included
	isSampleSufficient bool                 // see liveness.IsSampleSufficient; covers all rounds so far, also those of the others
	verdict            liveness.Verdict     // empty unless this controller is the leader
	responsive         liveness.NodeSet
	// incarnations are those of the controllers that answered, and have been the same since stableSince.
	incarnations []uint64
	stableSince  time.Time
	silentSince  map[clustermap.NodeIndex]time.Time // of each result of findSilentNodes
	// isSettled is true once every running node has had the time to reach one of those controllers.
	isSettled bool
	// freeBytes and storedBytes keep the last report of a silent node, so that its restart changes no weight.
	freeBytes, storedBytes map[clustermap.NodeIndex]int64
	// excludedRoundCount counts the consecutive rounds in which a leader answered, while this controller voted under none.
	excludedRoundCount int
}

// updateExclusion sets excludedRoundCount for the controller named selfName. Polls use neither the disk nor
// etcd's port, so they tell a fault of those from a partition, in which no leader answers.
func (round *pollRound) updateExclusion(previous *pollRound, selfName string) {
	for _, reply := range round.replies {
		if reply.IsLeader && !round.replies[selfName].HasLeader {
			round.excludedRoundCount = previous.excludedRoundCount + 1
		}
	}
}

func (round *pollRound) isExcluded() bool { return round.excludedRoundCount >= exclusionRoundCount }

// isMemberRemoved reports whether the etcd cluster has removed memberID, which is this controller's. etcd itself learns
// that only from the peers in its log, which may all have moved or left. The exclusion outlasts any deposed leader.
func (round *pollRound) isMemberRemoved(memberID uint64) bool {
	for _, reply := range round.replies {
		if round.isExcluded() && reply.MemberIDs != nil && !slices.Contains(reply.MemberIDs, memberID) {
			return true
		}
	}
	return false
}

// findSilentNodes returns the members of current from which no controller has a recent heartbeat.
func (round *pollRound) findSilentNodes(current *clustermap.Map) map[clustermap.NodeIndex]bool {
	isSilent := map[clustermap.NodeIndex]bool{}
	for index, node := range current.Nodes {
		if index := clustermap.NodeIndex(index); node.State != clustermap.StateRemoved && !round.responsive.Has(index) {
			isSilent[index] = true
		}
	}
	return isSilent
}

// mergePersistedEpochs returns placement.Change.PersistedEpochs. It is nil while a node may run release 0.6.0, which reports none.
func (round *pollRound) mergePersistedEpochs(current *clustermap.Map) map[clustermap.NodeIndex]clustermap.Epoch {
	if !current.AllowsFormat(clustermap.FormatVersion4) {
		return nil
	}
	epochs := map[clustermap.NodeIndex]clustermap.Epoch{}
	for _, reply := range round.replies {
		maps.Copy(epochs, reply.PersistedEpochs)
	}
	return epochs
}

// updateSettlement sets stableSince, silentSince and isSettled from the round's responsive nodes and incarnations.
func (round *pollRound) updateSettlement(previous *pollRound, current *clustermap.Map, now time.Time) {
	if round.stableSince = previous.stableSince; !slices.Equal(round.incarnations, previous.incarnations) {
		round.stableSince = now
	}
	round.silentSince = map[clustermap.NodeIndex]time.Time{}
	mayBeFailingOver := false
	for node := range round.findSilentNodes(current) {
		round.silentSince[node] = cmp.Or(previous.silentSince[node], now)
		mayBeFailingOver = mayBeFailingOver || now.Sub(round.silentSince[node]) < liveness.MaxFailoverPeriod
	}
	round.isSettled = now.Sub(round.stableSince) >= liveness.GracePeriod || !mayBeFailingOver
}

// updateSpace sets freeBytes and storedBytes. Only some rounds ask for them, and the others keep those of previous.
func (round *pollRound) updateSpace(previous *pollRound, request pollRequest) {
	round.freeBytes = previous.freeBytes
	round.storedBytes = previous.storedBytes
	if !request.NeedsFreeBytes {
		return
	}
	round.freeBytes = maps.Collect(maps.All(previous.freeBytes))
	round.storedBytes = maps.Collect(maps.All(previous.storedBytes))
	for _, reply := range round.replies {
		maps.Copy(round.freeBytes, reply.FreeBytes)
		maps.Copy(round.storedBytes, reply.StoredBytes)
	}
}

func (c *controller) handlePoll(peer string, request pollRequest) pollReply {
	current := c.store.GetMap()
	reply := pollReply{Incarnation: c.incarnation, Epoch: current.Epoch, IsUnused: c.directory.isUnused.Load()}
	reply.RequesterIncarnation = c.lastRound.Load().replies[peer].Incarnation
	reply.IsSampleSufficient = c.lastRound.Load().isSampleSufficient // It is read before HighestEpoch.
	responsive, reports := c.heartbeats.collectReports(current)
	reply.Responsive, reply.HighestEpoch = responsive, c.getHighestEpoch()
	reply.HighestFormatVersion = max(current.FormatVersion, c.heartbeats.getHighestFormatVersion())
	if request.Generation != current.Epoch.GetGeneration() {
		return reply
	}
	if request.IsLeader {
		c.heartbeats.recordLeaderPoll()
		reply.MoveReports, reply.DiskIDs = reports, c.heartbeats.collectDiskIDs(current)
		reply.Proposals, reply.PersistedEpochs = c.heartbeats.collectProposals(current), c.heartbeats.collectPersistedEpochs(current)
	}
	if request.NeedsFreeBytes {
		reply.FreeBytes, reply.StoredBytes, reply.UploadCounts = c.heartbeats.collectUsage()
	}
	if active := c.getSession(); active != nil && active.generation == request.Generation {
		status := active.GetStatus()
		reply.IsMember, reply.IsLeader, reply.AppliedIndex = true, status.IsLeader, status.AppliedIndex
		reply.IsVoter = !status.IsLearner
		reply.HasLeader = status.Leader != "" && reply.IsVoter
		reply.NeedsRestart = !active.CanDial(peer)
		if status.IsLeader {
			reply.MemberIDs = active.ListMemberIDs()
		}
		reply.RequiredIndex = c.witness.getRequiredIndex(peer, active.generation, status)
		// The witness's estimate can include entries that were committed just after the peer stopped.
		// Discarding an intact log for those could cost the quorum, and the leader knows better.
		if matchIndex := active.GetMatchIndex(peer); matchIndex > 0 {
			reply.RequiredIndex = min(reply.RequiredIndex, matchIndex)
		}
	}
	return reply
}

// poller is the state of runPolling.
type poller struct {
	*controller
	observedNodes     liveness.NodeSet
	detector          *liveness.Detector // nil unless this controller is the leader
	detectorTerm      uint64
	freeBytesPolledAt time.Time
}

func (c *controller) runPolling(ctx context.Context) {
	p := poller{controller: c}
	for {
		p.runRound(ctx)
		if !wait.SleepUntilTick(ctx, pollInterval) {
			return
		}
	}
}

func (p *poller) runRound(ctx context.Context) {
	startedAt := time.Now()
	active, status := p.getRaftStatus()
	round := &pollRound{generation: p.store.GetMap().Epoch.GetGeneration(), session: active}
	request := pollRequest{IsLeader: status.IsLeader, Generation: round.generation}
	if startedAt.Sub(p.freeBytesPolledAt) >= protocol.FreeSpaceInterval {
		request.NeedsFreeBytes, p.freeBytesPolledAt = true, startedAt
	}
	round.replies = p.pollControllers(ctx, request)

	current := p.store.GetMap()
	_, statusAfterPoll := p.getRaftStatus()
	observation := liveness.Observation{Time: startedAt}
	var reports []moveReport
	for _, controller := range current.Controllers {
		reply := round.replies[controller.Name]
		p.heartbeats.recordEpoch("", reply.HighestEpoch, current.Epoch)
		p.heartbeats.recordEpoch(controller.Name, reply.Epoch, current.Epoch)
		p.heartbeats.recordFormatVersion(reply.HighestFormatVersion)
		p.witness.observeReply(controller.Name, round.generation, reply, statusAfterPoll)
		round.isSampleSufficient = round.isSampleSufficient || reply.IsSampleSufficient
		observation.Incarnations = append(observation.Incarnations, reply.Incarnation)
		observation.Responsive.Merge(reply.Responsive)
		reports = append(reports, reply.MoveReports...)
	}
	p.observedNodes.Merge(observation.Responsive)
	previous := p.lastRound.Load()
	round.responsive, round.incarnations = observation.Responsive, observation.Incarnations
	round.updateSettlement(previous, current, startedAt)
	round.updateExclusion(previous, p.configuration.Name)
	round.updateSpace(previous, request)
	round.isSampleSufficient = round.isSampleSufficient || liveness.IsSampleSufficient(current, p.observedNodes)
	if status.IsLeader {
		repairDelay := p.settings.GetConfig().Repair.Delay
		if p.detector == nil || p.detectorTerm != status.Term {
			p.detector, p.detectorTerm = liveness.NewDetector(repairDelay), status.Term
			p.logger.Info("elected leader", "term", status.Term, "epoch", current.Epoch)
		}
		p.detector.SetRepairDelay(repairDelay)
		round.verdict = p.detector.Observe(current, observation)
	} else {
		p.detector = nil
	}
	if regions := round.verdict.MassFailureRegions; !slices.Equal(regions, previous.verdict.MassFailureRegions) {
		p.logger.Warn("the set of regions with a mass failure changed; their slots are not reassigned", "regions", regions)
	}
	p.lastRound.Store(round)
	if status.IsLeader {
		p.offerRound(leaderRound{pollRound: round, startedAt: startedAt, reports: reports, repairDelay: p.settings.GetConfig().Repair.Delay})
	}
}

// offerRound replaces any round that the leader has not taken yet.
func (p *poller) offerRound(round leaderRound) {
	select {
	case <-p.rounds:
	default:
	}
	p.rounds <- round
}

// getRaftStatus returns zero values if there is no session.
func (c *controller) getRaftStatus() (*session, etcdmember.Status) {
	if active := c.getSession(); active != nil {
		return active, active.GetStatus()
	}
	return nil, etcdmember.Status{}
}

// pollControllers returns the replies of the controllers that answer, this one included. It updates isSuperseded.
func (c *controller) pollControllers(ctx context.Context, request pollRequest) map[string]pollReply {
	replies := map[string]pollReply{c.configuration.Name: c.handlePoll(c.configuration.Name, request)}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	controllers, supersededCount := c.store.GetMap().Controllers, 0
	for _, peer := range controllers {
		if peer.Name == c.configuration.Name {
			continue
		}
		requests.Go(func() {
			reply, err := protocol.Call[pollReply](ctx, c.transport, peer.Name, protocol.MethodPoll, pollTimeout, request)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				replies[peer.Name] = reply
			} else if errors.Is(err, rpc.ErrSuperseded) {
				supersededCount++
			}
		})
	}
	requests.Wait()
	c.isSuperseded.Store(2*supersededCount > len(controllers))
	return replies
}
