package controller

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/control/controller/etcdmember"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// mapRefreshInterval is the period at which the local member is checked for a newer map. A watch
// normally starts the check sooner, but unlike a poll it can hang or miss a compacted revision.
const mapRefreshInterval = time.Second

const (
	// exitStopTimeout limits the wait for etcd at the end of the process.
	exitStopTimeout = 5 * time.Second
	// sessionStopTimeout limits it while the process continues. That ends if etcd does not stop.
	sessionStopTimeout = 45 * time.Second
)

var (
	errNoMajority = errors.New("waiting for a majority of the controllers to start")
	errNoLeader   = errors.New("this controller has no usable log and reaches no leader; start the other controllers, " +
		"or run `coralreel cluster recover` if a majority has lost its disks")
	errAddressTaken = errors.New("another process runs as controller")
	errRemoved      = errors.New("this controller was removed from the cluster: stop it, and delete its data directory")
)

type joinRequest struct {
	Generation uint64 `json:"generation"`
	// Incarnation is that of the requester.
	Incarnation uint64 `json:"incarnation,omitempty"`
}

// runMember keeps an etcd member of the newest generation running until ctx ends.
// It is the only goroutine that starts or stops one.
func (c *controller) runMember(ctx context.Context) (err error) {
	defer func() { err = errors.Join(err, c.stopSessionWithin(exitStopTimeout)) }()
	isFounder, err := c.directory.takeFounderRole()
	if err != nil {
		return err
	}
	if isFounder {
		current := c.store.GetMap()
		if err := c.bootstrapSession(current.Epoch.GetGeneration(), current.Controllers); err != nil {
			return fmt.Errorf("%w (if the cluster has run before, start with --replace instead of --initialize)", err)
		}
	}
	for {
		if active := c.session.Load(); active != nil {
			err = c.superviseSession(ctx, active)
		} else {
			err = c.startSession(ctx)
		}
		if err != nil {
			return err
		}
		interval := mapRefreshInterval
		if c.session.Load() == nil {
			interval = retryInterval
		}
		select {
		case <-time.After(interval):
		case <-c.mapChanges:
		case request := <-c.recoveries:
			epoch, err := c.bootstrapGeneration(ctx, request.generation)
			request.result <- recoveryResult{epoch: epoch, err: err}
			if errors.Is(err, etcdmember.ErrUnusable) {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// superviseSession publishes the member's map, and stops a member that is removed or superseded.
// It restarts one that cannot dial a running controller.
func (c *controller) superviseSession(ctx context.Context, active *session) error {
	if !c.isController(c.configuration.Name) {
		return errors.Join(c.stopSession(), c.directory.invalidateMember())
	}
	// A round that began before the session may predate the admission of its member.
	round := c.lastRound.Load()
	isRemoved := round.session == active && round.isMemberRemoved(active.GetID())
	select {
	case <-active.NotifyStopped():
		isRemoved = true
	default:
	}
	if isRemoved {
		c.logger.Warn("this etcd member was removed from its cluster; rejoining")
		return errors.Join(c.stopSession(), c.directory.invalidateMember())
	}
	if generation := c.store.GetMap().Epoch.GetGeneration(); generation != active.generation {
		c.logger.Warn("the controllers were recovered; joining the new generation", "generation", generation)
		return c.stopSession()
	}
	// An overload can cause both a refusal and a failed dial, so only the answer of another process stops the member.
	if refuser := c.refuser.Swap(nil); refuser != nil {
		if err := c.checkOwnAddress(ctx, refuser); errors.Is(err, errAddressTaken) {
			c.logger.Error("stopping etcd", "reason", err)
			c.waitReason.Store(new(err.Error()))
			return c.stopSession()
		}
	}
	if err := c.publishLocalMap(ctx, active); err != nil && ctx.Err() == nil {
		c.logger.Error("cannot publish the cluster map", "error", err)
	}
	for name := range round.replies {
		if c.isController(name) && !active.CanDial(name) {
			c.logger.Info("restarting etcd, so that it accepts the certificate of an added controller", "controller", name)
			return c.restartSession(active)
		}
	}
	return nil
}

// restartSession skips the checks of startSession for a voter, whose log this process has kept current.
func (c *controller) restartSession(active *session) error {
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	isLearner := active.GetStatus().IsLearner
	if err := c.stopSession(); err != nil || isLearner {
		return err
	}
	member, err := etcdmember.Resume(c.newMemberOptions())
	if err != nil {
		return fmt.Errorf("%w: %w", etcdmember.ErrUnusable, err)
	}
	return c.openSession(member, active.generation)
}

func (c *controller) publishLocalMap(ctx context.Context, active *session) error {
	newer, err := active.ReadNewerMap(ctx, c.store.GetMap().Epoch)
	if err != nil || newer == nil {
		return err
	}
	return c.store.Install(newer)
}

// startSession makes one attempt to resume or to join. It returns only the errors that end the process.
func (c *controller) startSession(ctx context.Context) error {
	generation := c.store.GetMap().Epoch.GetGeneration()
	var err error
	if !c.isController(c.configuration.Name) {
		err = errRemoved
	} else if err = c.checkOwnAddress(ctx, c.refuser.Swap(nil)); err == nil && c.directory.hasMember(generation) {
		err = c.resumeSession(generation, c.pollControllers(ctx, pollRequest{Generation: generation}))
	} else if err == nil {
		err = c.joinOrFoundSession(ctx, generation)
	}
	if errors.Is(err, etcdmember.ErrUnusable) {
		return err
	}
	if err != nil && ctx.Err() == nil && *c.waitReason.Swap(new(err.Error())) != err.Error() {
		c.logger.Warn("etcd is not running", "reason", err)
	}
	return nil
}

// checkOwnAddress fails if another process with this controller's certificate answers at its address in the map, to this
// process or to a majority of the controllers: the host name of a replaced machine may still resolve to itself.
// Behind NAT or a proxy none may answer, which is an error only if refuser has refused a call and no majority answers this process's polls.
func (c *controller) checkOwnAddress(ctx context.Context, refuser *string) error {
	if refuser != nil {
		c.store.FetchNewerMap(ctx, c.transport, *refuser)
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	switch isOwn, err := c.transport.CheckOwnAddress(ctx); {
	case err == nil && !isOwn || c.isSuperseded.Load():
		c.transport.ExpireInboundConnections()
		return fmt.Errorf("%w=%s at address=%s: stop this one if it is a clone, or was moved or replaced",
			errAddressTaken, c.configuration.Name, c.getOwnAddress())
	case err != nil && refuser != nil && len(c.lastRound.Load().replies)*2 <= len(c.store.GetMap().Controllers):
		return c.newUnreachedError()
	}
	return nil
}

func (c *controller) newUnreachedError() error {
	return fmt.Errorf("waiting for a majority of the controllers to reach this process at address=%s; "+
		"if this lasts, it is a clone, was moved or replaced, or has moved without `coralreel cluster move-controller`", c.getOwnAddress())
}

func (c *controller) getOwnAddress() string {
	self, _ := findController(c.store.GetMap(), c.configuration.Name)
	return self.Address
}

func (c *controller) resumeSession(generation uint64, replies map[string]pollReply) error {
	lastIndex, err := etcdmember.ReadLastIndex(c.directory.getEtcdPath())
	if err != nil {
		return errors.Join(fmt.Errorf("the log is unreadable, so this controller will rejoin: %w", err), c.directory.invalidateMember())
	}
	controllerCount := len(c.store.GetMap().Controllers)
	copyAction := actionResume
	if c.directory.isCopy() {
		copyAction = chooseCopyAction(replies, controllerCount)
	}
	switch action := chooseStartAction(lastIndex, replies, controllerCount); {
	case action == actionWait:
		return errNoMajority
	case !isReachedByMajority(c.incarnation, replies, controllerCount):
		return c.newUnreachedError()
	case action == actionJoin:
		return errors.Join(fmt.Errorf("the log ends at index=%d and is outdated, so this controller will rejoin", lastIndex), c.directory.invalidateMember())
	case copyAction == actionWait:
		return errors.New("the data directory is a copy, so this controller waits for the others to elect a leader")
	case copyAction == actionJoin:
		return errors.Join(errors.New("the data directory is a copy, so this controller will rejoin"), c.directory.invalidateMember())
	default:
		if err := etcdmember.CheckDatabase(c.directory.getEtcdPath()); errors.Is(err, clustermap.ErrUnsupportedFormat) {
			return fmt.Errorf("%w: %w", etcdmember.ErrUnusable, err)
		} else if err != nil {
			return errors.Join(fmt.Errorf("the database is damaged, so this controller will rejoin: %w", err), c.directory.invalidateMember())
		}
		member, err := etcdmember.Resume(c.newMemberOptions())
		if err != nil {
			return fmt.Errorf("%w (if the disk is damaged, empty it and start with --replace): %w", etcdmember.ErrUnusable, err)
		}
		return c.openSession(member, generation)
	}
}

func (c *controller) joinSession(ctx context.Context, generation uint64, replies map[string]pollReply) error {
	// A follower is not asked: it would forward the request to its leader, which may be this controller's previous member.
	admittingPeer := ""
	for name, reply := range replies {
		if reply.NeedsRestart {
			return fmt.Errorf("waiting for controller=%s to restart etcd, which then accepts this controller's certificate", name)
		}
		if reply.IsLeader {
			admittingPeer = name
		}
	}
	if admittingPeer == "" {
		return errNoLeader
	}
	admission, err := protocol.Call[etcdmember.Admission](ctx, c.transport, admittingPeer, protocol.MethodJoin, etcdTimeout+time.Second,
		joinRequest{Generation: generation, Incarnation: c.incarnation})
	if err != nil {
		return fmt.Errorf("join through controller=%s: %w", admittingPeer, err)
	}
	if err := c.directory.deleteMember(); err != nil {
		return fmt.Errorf("%w: %w", etcdmember.ErrUnusable, err)
	}
	member, err := etcdmember.Join(ctx, c.newMemberOptions(), admission)
	if err != nil {
		return err
	}
	return c.openSession(member, generation)
}

func (c *controller) handleJoin(ctx context.Context, peer string, request joinRequest) (etcdmember.Admission, error) {
	current, active := c.store.GetMap(), c.getSession()
	index, ok := protocol.FindController(current, peer)
	if !ok {
		return etcdmember.Admission{}, fmt.Errorf("peer=%q is not a controller", peer)
	}
	if active == nil || active.generation != request.Generation {
		return etcdmember.Admission{}, fmt.Errorf("no etcd member of generation=%d runs here", request.Generation)
	}
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	// An admission removes the member of that name. A replaced machine still has its certificate, but no longer its address.
	reply, err := protocol.Call[pollReply](ctx, c.transport, peer, protocol.MethodPoll, pollTimeout, pollRequest{Generation: request.Generation})
	if err != nil {
		return etcdmember.Admission{}, fmt.Errorf("the leader cannot reach controller=%s: %w", peer, err)
	}
	if reply.IsMember || request.Incarnation != reply.Incarnation {
		return etcdmember.Admission{}, fmt.Errorf("another process runs as controller=%s at address=%s: stop this one if it was replaced",
			peer, current.Controllers[index].Address)
	}
	c.logger.Info("admitting a controller as a learner", "controller", peer)
	return active.Admit(ctx, current.Controllers[index])
}

func (c *controller) bootstrapSession(generation uint64, founders []clustermap.Controller) error {
	token := fmt.Sprintf("%s/%d", c.store.GetMap().ClusterID, generation)
	member, err := etcdmember.Bootstrap(c.newMemberOptions(), token, founders)
	if err != nil {
		return err
	}
	return c.openSession(member, generation)
}

func (c *controller) openSession(member *etcdmember.Member, generation uint64) error {
	c.session.Store(&session{Member: member, generation: generation})
	c.waitReason.Store(new("restarting etcd"))
	if err := c.directory.recordMember(generation); err != nil {
		return fmt.Errorf("%w: %w", etcdmember.ErrUnusable, err)
	}
	c.logger.Info("etcd started", "generation", generation)
	return nil
}

func (c *controller) stopSession() error { return c.stopSessionWithin(sessionStopTimeout) }

func (c *controller) stopSessionWithin(timeout time.Duration) error {
	if active := c.session.Swap(nil); active != nil {
		return active.Stop(timeout)
	}
	return nil
}

func (c *controller) newMemberOptions() etcdmember.Options {
	return etcdmember.Options{
		Name:          c.configuration.Name,
		Directory:     c.directory.getEtcdPath(),
		ListenAddress: c.configuration.Controller.PeerListenAddress,
		SourceAddress: c.configuration.Network.SourceAddress,
		Controllers:   c.store.GetMap().Controllers,
		IsController:  c.isController,
		FlushLog:      c.flushLog,
		Credentials:   c.etcdFiles.GetPaths(),
		Logger:        c.logger,
		OnMapChange:   c.mapChanges.Fire,
		// etcd panics on a log that no witness knew to be outdated, and on a damaged database.
		// The next start then rejoins, so the panic does not repeat.
		OnPanic: func() {
			c.logger.Error("etcd panicked; after a restart this controller rejoins with an empty log", "error", c.directory.invalidateMember())
		},
	}
}
