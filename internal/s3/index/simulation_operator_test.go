package index

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// operatorSimulation adds an operator who has three database servers, and who follows no rule of the manual: any
// command runs on any server at any moment, beside gateways on any of them. The index may refuse, but loses nothing.
type operatorSimulation struct {
	*simulation
	tree    *batchTree
	servers []*databaseServer
	// mayDiscard allows rebuilds up to an earlier time, which exempt batches from the checks.
	mayDiscard      bool
	bucketCreatedAt time.Time
	// snapshots has recent states of the servers, from which the operator makes copies. snapshotMutex guards it.
	snapshots     []tableDump
	snapshotMutex sync.Mutex
	// preferredServer is the one that the operator has last filled, or on which a writer has last applied a batch.
	preferredServer atomic.Pointer[databaseServer]
	successCounts   sync.Map
}

func TestSimulatedOperator(t *testing.T) {
	t.Parallel()
	for seed := *seedFlag; seed < *seedFlag+*seedCountFlag; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runInBubbleWithSeed(t, seed, func(t *testing.T) { newOperatorSimulation(t, seed).runScenario() })
		})
	}
}

func newOperatorSimulation(t *testing.T, seed uint64) *operatorSimulation {
	s := newSimulation(t, seed, databaseFaults{})
	// A rebuild or a takeover takes hundreds of messages.
	s.messageFaultDivisor = 10
	o := &operatorSimulation{simulation: s, tree: newBatchTree(s), mayDiscard: seed%3 == 0}
	o.servers = []*databaseServer{s.primary, s.standby, s.formerPrimary}
	s.formerPrimary = nil
	s.oracle = operatorOracle{o.tree, o}
	o.preferredServer.Store(s.primary)
	return o
}

// operatorOracle also records the snapshots.
type operatorOracle struct {
	*batchTree
	operator *operatorSimulation
}

func (r operatorOracle) observeCommit(server *databaseServer) {
	r.batchTree.observeCommit(server)
	o := r.operator
	if current, err := readHead(context.Background(), server); err != nil || current.isStale {
		return
	}
	o.snapshotMutex.Lock()
	defer o.snapshotMutex.Unlock()
	const maxSnapshotCount = 8
	o.snapshots = append(o.snapshots[max(0, len(o.snapshots)+1-maxSnapshotCount):], dumpTables(o.t, server))
}

func (o *operatorSimulation) runScenario() {
	ctx, stopTasks := context.WithTimeout(o.t.Context(), simulatedDuration)
	defer time.Sleep(time.Minute) // Lets the last polls end.
	defer stopTasks()
	o.createBucket()
	o.bucketCreatedAt = time.Now()
	repeatAction := o.newActionRepeater()
	o.hasFaults.Store(true)
	for gatewayIndex := range o.gateways {
		repeatAction(ctx, time.Second, func(ctx context.Context, random *rand.Rand) {
			o.runGateway(ctx, o.drawLink(random), gatewayIndex)
		})
		repeatAction(ctx, 500*time.Millisecond, o.writeKey)
		repeatAction(ctx, 100*time.Millisecond, o.readKey)
	}
	repeatAction(ctx, 25*time.Second, o.injectGatewayFault)
	repeatAction(ctx, time.Second, o.restartRefusingGateways)
	repeatAction(ctx, 10*time.Second, o.moveGateway)
	repeatAction(ctx, 40*time.Second, o.promoteCopies)
	repeatAction(ctx, 30*time.Second, o.rebuildAnyServer)
	repeatAction(ctx, 30*time.Second, o.rebuildAnyServer)
	repeatAction(ctx, 5*time.Second, o.rebuildIfAllRefuse)
	repeatAction(ctx, 20*time.Second, o.replaceMarkers)
	repeatAction(ctx, 8*time.Second, o.runMaintenance)
	repeatAction(ctx, 8*time.Second, o.runMaintenance)
	repeatAction(ctx, simulatedDuration, o.pauseCollection)
	<-ctx.Done()
	o.hasFaults.Store(false)
	o.tasks.Wait()
	if !o.t.Failed() {
		o.recoverAsDocumented()
	}
}

func (o *operatorSimulation) drawServer(random *rand.Rand) *databaseServer {
	if random.IntN(2) == 0 {
		return o.preferredServer.Load()
	}
	return o.servers[random.IntN(len(o.servers))]
}

func (o *operatorSimulation) newLink(linkSeed uint64, server *databaseServer) *simulatedLink {
	link := &simulatedLink{simulation: o.simulation, linkSeed: linkSeed}
	link.server.Store(server)
	return link
}

func (o *operatorSimulation) drawLink(random *rand.Rand) *simulatedLink {
	return o.newLink(random.Uint64(), o.drawServer(random))
}

// runCommand counts the successes of command. In half of the cases, a fault or a failover interrupts it.
func (o *operatorSimulation) runCommand(random *rand.Rand, name string, link *simulatedLink, command func(*Index) error) {
	duration, otherServer := drawDuration(random, 15*time.Second), o.drawServer(random)
	faults := []func(){
		func() { link.pause.start(duration) },
		func() { link.pause.start(duration) },
		func() { link.databaseCut.start(time.Hour); link.storeCut.start(time.Hour) },
		func() { link.server.Store(otherServer) },
	}
	if faultIndex := random.IntN(2 * len(faults)); faultIndex < len(faults) {
		defer time.AfterFunc(drawDuration(random, 3*time.Second), faults[faultIndex]).Stop()
	}
	if command(o.connectProcess(link, false)) == nil {
		count, _ := o.successCounts.LoadOrStore(name, &atomic.Int64{})
		count.(*atomic.Int64).Add(1)
	}
}

// runOpenCommand is runCommand for a command that opens the index.
func (o *operatorSimulation) runOpenCommand(ctx context.Context, random *rand.Rand, name string, command func(*Index) error) {
	o.runCommand(random, name, o.drawLink(random), func(x *Index) error {
		if err := x.startLoops(ctx); err != nil {
			return err
		}
		return errors.Join(command(x), x.Close())
	})
}

func (o *operatorSimulation) restartRefusingGateways(context.Context, *rand.Rand) {
	for gatewayIndex := range o.gateways {
		if gateway := o.gateways[gatewayIndex].Load(); gateway != nil && gateway.validation.Load().getAge() > 6*time.Second {
			gateway.kill()
		} else if gateway != nil && gateway.validation.Load().getAge() < time.Second && !gateway.getHead().awaitsTakeover() {
			o.preferredServer.Store(gateway.link.server.Load())
		}
	}
}

// moveGateway makes the pool of a running gateway continue with another server.
func (o *operatorSimulation) moveGateway(_ context.Context, random *rand.Rand) {
	if gateway := o.drawGateway(random); gateway != nil {
		gateway.link.server.Store(o.drawServer(random))
	}
}

// promoteCopies restores a snapshot on one or two servers, and moves a gateway to each at the same moment.
func (o *operatorSimulation) promoteCopies(_ context.Context, random *rand.Rand) {
	o.snapshotMutex.Lock()
	snapshot := o.snapshots[max(0, len(o.snapshots)-1-random.IntN(2)*random.IntN(len(o.snapshots)))]
	o.snapshotMutex.Unlock()
	for gatewayIndex, serverIndex := range random.Perm(len(o.servers))[:1+random.IntN(2)] {
		server := o.servers[serverIndex]
		server.mutex.Lock()
		restoreTables(o.t, server, snapshot)
		server.failoverCount.Add(1)
		server.mutex.Unlock()
		if gateway := o.gateways[gatewayIndex].Load(); gateway != nil {
			gateway.link.server.Store(server)
		}
	}
}

// rebuildAnyServer is a rehearsal if the server has no gateway, although one may start on it later.
func (o *operatorSimulation) rebuildAnyServer(ctx context.Context, random *rand.Rand) {
	link := o.drawLink(random)
	link.losesMarkers = random.IntN(5) == 0
	options := RebuildOptions{ShouldReplace: random.IntN(2) == 0, SkipsUnreadableMarkers: link.losesMarkers}
	if o.mayDiscard && random.IntN(2) == 0 {
		options.Until = time.Now().Add(-drawDuration(random, min(10*time.Second, time.Since(o.bucketCreatedAt))))
	}
	if server := link.server.Load(); random.IntN(3) == 0 {
		server.mutex.Lock()
		restoreTables(o.t, server, tableDump{"s3_head": nil})
		server.failoverCount.Add(1)
		server.mutex.Unlock()
	}
	if random.IntN(2) == 0 {
		o.killGateways()
	}
	o.rebuildServer(ctx, random, link, options)
}

func (o *operatorSimulation) killGateways() {
	for gatewayIndex := range o.gateways {
		o.gateways[gatewayIndex].Load().kill()
	}
}

// discardingDatabase tells the oracle of a rebuild up to an earlier time at its commit, whose response may be lost.
type discardingDatabase struct {
	sqldb.Database
	recordDiscard func(restoredID journal.BatchID)
}

func (d discardingDatabase) RunTransaction(ctx context.Context, body func(sqldb.Querier) error) error {
	return d.Database.RunTransaction(ctx, func(q sqldb.Querier) error {
		previous, _ := readHead(ctx, q)
		if err := body(q); err != nil {
			return err
		}
		if current, err := readHead(context.Background(), q); err == nil && current.databaseID != previous.databaseID && !current.isStale {
			d.recordDiscard(current.Applied.BatchID)
		}
		return nil
	})
}

func (o *operatorSimulation) rebuildServer(ctx context.Context, random *rand.Rand, link *simulatedLink, options RebuildOptions) {
	o.runCommand(random, "rebuild", link, func(x *Index) error {
		if !options.Until.IsZero() {
			x.database = discardingDatabase{x.database, func(restoredID journal.BatchID) { o.tree.recordDiscard(options.Until, restoredID) }}
		}
		report, err := x.rebuildDatabase(ctx, options)
		if err == nil && !report.IsOutdated {
			o.preferredServer.Store(link.server.Load())
		}
		return err
	})
}

// rebuildIfAllRefuse keeps the workload running.
func (o *operatorSimulation) rebuildIfAllRefuse(ctx context.Context, random *rand.Rand) {
	for gatewayIndex := range o.gateways {
		if gateway := o.gateways[gatewayIndex].Load(); gateway != nil && gateway.validation.Load().getAge() < 2*time.Second {
			return
		}
	}
	o.rebuildServer(ctx, random, o.drawLink(random), RebuildOptions{})
}

// replaceMarkers acts on markers that only this command cannot read.
func (o *operatorSimulation) replaceMarkers(ctx context.Context, random *rand.Rand) {
	link := o.drawLink(random)
	link.losesMarkers = true
	o.runCommand(random, "replace-markers", link, func(x *Index) error {
		_, err := x.replaceMarkers(ctx)
		return err
	})
}

func (o *operatorSimulation) runMaintenance(ctx context.Context, random *rand.Rand) {
	switch random.IntN(5) {
	case 0:
		o.runOpenCommand(ctx, random, "checkpoint", func(x *Index) error { return x.OverwriteJournal(ctx) })
	case 1, 2:
		o.runOpenCommand(ctx, random, "checkpoint", func(x *Index) error { return x.WriteCheckpoint(ctx) })
	default:
		o.runOpenCommand(ctx, random, "fsck", func(x *Index) error {
			_, err := x.Check(ctx, CheckOptions{ShouldDeleteOrphans: true})
			return err
		})
	}
}

// pauseCollection runs once, because a command that has failed may still take effect after the next one.
func (o *operatorSimulation) pauseCollection(ctx context.Context, random *rand.Rand) {
	o.runOpenCommand(ctx, random, "pause", func(x *Index) error {
		err := x.PauseCollection(ctx, time.Now().Add(time.Hour))
		if err == nil {
			o.tree.setPausedAt(time.Now())
		}
		return err
	})
	wait.Sleep(ctx, drawDuration(random, simulatedDuration/2))
	o.tree.setPausedAt(time.Time{})
	o.runOpenCommand(ctx, random, "resume", func(x *Index) error { return x.PauseCollection(ctx, time.UnixMilli(0)) })
	<-ctx.Done()
}

// recoverAsDocumented checks that a rebuild after the stop of all processes succeeds, whatever has happened before.
func (o *operatorSimulation) recoverAsDocumented() {
	ctx, stopGateway := context.WithCancel(o.t.Context())
	defer o.tasks.Wait()
	defer stopGateway()
	// Only a rebuild up to an earlier time can restore an object whose extent the former database then collects.
	options := RebuildOptions{ShouldReplace: true, AllowsMissingExtents: len(o.tree.discardTimes) > 0}
	_, err := o.connectProcess(o.newLink(0, o.primary), false).rebuildDatabase(ctx, options)
	requireSuccess(o.t, err)
	o.tasks.Go(func() { o.runGateway(ctx, o.newLink(0, o.primary), 0) })
	time.Sleep(10 * time.Second)
	if gateway := o.gateways[0].Load(); gateway != nil {
		requireSuccess(o.t, gateway.PauseCollection(ctx, time.UnixMilli(0)))
		for keyIndex := range simulatedKeyCount {
			key := fmt.Sprint(keyIndex)
			checkResult := o.tree.beginRead(key)
			page, err := gateway.List(ctx, testBucket, ListQuery{Prefix: key, Limit: 1})
			requireSuccess(o.t, err)
			checkResult(append(page.Entries, Entry[model.Summary]{})[0].Value)
		}
		result, err := gateway.Submit(ctx, buildDelete("0"))
		requireSuccess(o.t, err)
		o.tree.recordAcknowledgement("0", result)
	}
	o.checkFinalState()
	o.successCounts.Range(func(name, count any) bool {
		o.t.Logf("command=%s successCount=%d", name, count.(*atomic.Int64).Load())
		return true
	})
}
