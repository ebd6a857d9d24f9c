package index

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/index/indextest"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

const (
	simulatedGatewayCount = 3
	simulatedKeyCount     = 3
	simulatedDuration     = 90 * time.Second
)

// simulation runs the production code of several gateways in simulated time, on a primary, a lagging
// standby and a store that they reach through faulty links.
type simulation struct {
	t       *testing.T
	seed    uint64
	options Options
	databaseFaults
	// storage reaches the primary and the store without faults.
	storage
	videos           *indextest.Store
	primary, standby *databaseServer
	// formerPrimary is the primary before the last failover. primary.mutex guards it.
	formerPrimary *databaseServer
	gateways      [simulatedGatewayCount]atomic.Pointer[simulatedGateway]

	hasFaults              atomic.Bool
	unacknowledgedVideoIDs sync.Map
	deletionTimes          sync.Map
	tasks                  sync.WaitGroup
	// backups has the primary after each of its latest commits. primary.mutex guards it.
	backups []tableDump
	history
	oracle oracle
	// messageFaultDivisor divides the probabilities that a message is late or lost.
	messageFaultDivisor int
}

// oracle is told what the processes do, and reports what violates a promise.
type oracle interface {
	// observeCommit runs with server.mutex held.
	observeCommit(server *databaseServer)
	observeUpload(video []byte)
	observeDeletion(videoID string)
	recordAcknowledgement(key string, result model.Result)
	// beginRead returns the check of the read's result, which is the zero value for an absent key.
	beginRead(key string) func(model.Summary)
}

type simulatedGateway struct {
	*Index
	link *simulatedLink
	stop context.CancelFunc
}

func TestSimulatedGatewayFaults(t *testing.T) { runSeeds(t, databaseFaults{}) }

func TestSimulatedDatabaseLosses(t *testing.T) { runSeeds(t, databaseFaults{losesCommits: true}) }

func TestSimulatedFailovers(t *testing.T) {
	runSeeds(t, databaseFaults{losesCommits: true, changesServer: true})
}

func TestSimulatedUnfencedFailovers(t *testing.T) {
	runSeeds(t, databaseFaults{losesCommits: true, changesServer: true, keepsFormerPrimary: true})
}

type databaseFaults struct {
	losesCommits bool
	// changesServer makes each loss the promotion of a standby, instead of a change within the running server.
	changesServer bool
	// keepsFormerPrimary lets one gateway continue with the former primary after each promotion.
	keepsFormerPrimary bool
}

func runSeeds(t *testing.T, faults databaseFaults) {
	t.Parallel()
	for seed := *seedFlag; seed < *seedFlag+*seedCountFlag; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runInBubbleWithSeed(t, seed, func(t *testing.T) { newSimulation(t, seed, faults).runScenario() })
		})
	}
}

func drawDuration(random *rand.Rand, maxDuration time.Duration) time.Duration {
	return 1 + time.Duration(random.Int64N(int64(maxDuration)))
}

func newSimulation(t *testing.T, seed uint64, faults databaseFaults) *simulation {
	s := &simulation{t: t, seed: seed, databaseFaults: faults, videos: indextest.NewStore(), messageFaultDivisor: 1}
	s.oracle = s
	s.options = buildOptions(createSQLitePath(t), s.videos)
	s.options.CollectionDelay = time.Nanosecond
	s.options.DayDuration = 2 * time.Second
	requireSuccess(t, Initialize(t.Context(), s.options))
	openServer := func(options Options) *databaseServer {
		opened, err := openStorage(options, sqldb.OpenOrCreate)
		requireSuccess(t, err)
		t.Cleanup(func() { requireSuccess(t, opened.database.Close()) })
		_, err = opened.database.Execute(t.Context(), "PRAGMA synchronous = OFF")
		requireSuccess(t, err)
		s.storage = opened
		return &databaseServer{Database: opened.database, mutex: make(channelMutex, 1)}
	}
	s.standby = openServer(buildOptions(createSQLitePath(t), s.videos))
	requireSuccess(t, replaceSchema(t.Context(), s.standby, s.key))
	s.formerPrimary = openServer(buildOptions(createSQLitePath(t), s.videos))
	requireSuccess(t, replaceSchema(t.Context(), s.formerPrimary, s.key))
	s.primary = openServer(s.options)
	s.states = map[int64]appliedState{}
	s.acknowledgedSequences = map[string]int64{}
	s.observeCommit(s.primary)
	return s
}

// createBucket precedes the faults.
func (s *simulation) createBucket() {
	operator := s.connectProcess(&simulatedLink{simulation: s}, false)
	requireSuccess(s.t, operator.startLoops(s.t.Context()))
	_, err := operator.Submit(s.t.Context(), model.Request{CreateBucket: &model.CreateBucket{Name: testBucket}})
	requireSuccess(s.t, errors.Join(err, operator.Close()))
}

// newActionRepeater returns a function that runs action after random delays of up to maxPeriod, until ctx ends.
func (s *simulation) newActionRepeater() func(context.Context, time.Duration, func(context.Context, *rand.Rand)) {
	random := rand.New(rand.NewPCG(s.seed, 0))
	return func(ctx context.Context, maxPeriod time.Duration, action func(context.Context, *rand.Rand)) {
		random := rand.New(rand.NewPCG(random.Uint64(), 0))
		s.tasks.Go(func() {
			for wait.Sleep(ctx, drawDuration(random, maxPeriod)) {
				action(ctx, random)
			}
		})
	}
}

func (s *simulation) runScenario() {
	ctx, stopProcesses := context.WithCancel(s.t.Context())
	defer time.Sleep(time.Minute) // Lets the last polls end.
	defer s.tasks.Wait()
	defer stopProcesses()
	s.createBucket()

	workloadContext, cancel := context.WithTimeout(ctx, simulatedDuration)
	defer cancel()
	repeatAction := s.newActionRepeater()
	s.hasFaults.Store(true)
	for gatewayIndex := range s.gateways {
		repeatAction(ctx, time.Second, func(ctx context.Context, random *rand.Rand) {
			s.runGateway(ctx, &simulatedLink{simulation: s, linkSeed: random.Uint64()}, gatewayIndex)
		})
		repeatAction(workloadContext, 500*time.Millisecond, s.writeKey)
		repeatAction(workloadContext, 500*time.Millisecond, s.writeKey)
		for range 3 {
			repeatAction(workloadContext, 100*time.Millisecond, s.readKey)
		}
	}
	repeatAction(workloadContext, 3*time.Second, s.updateStandby)
	repeatAction(workloadContext, 12*time.Second, s.injectGatewayFault)
	repeatAction(workloadContext, 10*time.Second, s.deleteOrphans)
	if s.losesCommits {
		repeatAction(workloadContext, 15*time.Second, s.loseDatabase)
		repeatAction(ctx, 5*time.Second, s.rebuildIfRefused)
	}
	<-workloadContext.Done()
	s.hasFaults.Store(false)
	time.Sleep(21 * time.Second) // Outlasts every fault and late upload.
	if !s.t.Failed() {
		s.checkFinalState()
	}
}

func (s *simulation) connectProcess(link *simulatedLink, isGateway bool) *Index {
	options := s.options
	options.IsGateway = isGateway
	store := simulatedStore{s.videos, link}
	x := newIndex(storage{simulatedDatabase{link, s.primary}, store, s.key}, options)
	x.readPool = x.database
	if link.server.Load() == nil {
		x.standby = &standby{database: simulatedDatabase{link, s.standby}}
	} else {
		x.store = slowReadingStore{store}
	}
	return x
}

// runGateway runs one gateway from its start until it is killed.
func (s *simulation) runGateway(ctx context.Context, link *simulatedLink, gatewayIndex int) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	x := s.connectProcess(link, true)
	if x.startLoops(ctx) == nil {
		s.gateways[gatewayIndex].Store(&simulatedGateway{x, link, stop})
		<-ctx.Done()
		s.gateways[gatewayIndex].Store(nil)
		requireSuccess(s.t, x.Close())
	}
}

// drawGateway returns nil for a gateway that is not running.
func (s *simulation) drawGateway(random *rand.Rand) *simulatedGateway {
	return s.gateways[random.IntN(len(s.gateways))].Load()
}

func (g *simulatedGateway) kill() {
	if g != nil {
		g.link.databaseCut.start(time.Hour)
		g.link.storeCut.start(time.Hour)
		g.stop()
	}
}

func drawKey(random *rand.Rand) string { return fmt.Sprint(random.IntN(simulatedKeyCount)) }

func (s *simulation) writeKey(ctx context.Context, random *rand.Rand) {
	gateway := s.drawGateway(random)
	if gateway == nil {
		return
	}
	key := drawKey(random)
	request := buildDelete(key)
	switch random.IntN(4) {
	case 0, 1:
		object := uploadObject(s.videos, fmt.Sprint(random.Uint64()))
		request = model.Request{PutObject: &model.PutObject{Bucket: testBucket, Key: key, Object: object, Condition: model.Condition{IfAbsent: random.IntN(4) == 0}}}
	case 2:
		sourceKey := drawKey(random)
		source, err := gateway.Lookup(ctx, testBucket, sourceKey)
		if err != nil {
			return
		}
		request = buildCopy(key, sourceKey, source)
	}
	if random.IntN(8) == 0 {
		time.Sleep(drawDuration(random, 8*time.Second)) // Lets collection or fsck overtake the request.
	}
	if result, err := gateway.Submit(ctx, request); err == nil {
		s.oracle.recordAcknowledgement(key, result)
	}
}

func (s *simulation) readKey(ctx context.Context, random *rand.Rand) {
	gateway := s.drawGateway(random)
	if gateway == nil {
		return
	}
	key := drawKey(random)
	checkResult := s.oracle.beginRead(key)
	if random.IntN(10) == 0 {
		if page, err := gateway.List(ctx, testBucket, ListQuery{Prefix: key, Delimiter: "/", Limit: 1}); err == nil {
			checkResult(append(page.Entries, Entry[model.Summary]{})[0].Value)
		}
		return
	}
	switch object, err := gateway.Lookup(ctx, testBucket, key); {
	case err == nil:
		checkResult(object.Summary)
	case ignoreRefusal(err) == nil:
		checkResult(model.Summary{})
	}
}

func (s *simulation) updateStandby(context.Context, *rand.Rand) {
	s.primary.mutex.Lock()
	defer s.primary.mutex.Unlock()
	s.standby.mutex.Lock()
	defer s.standby.mutex.Unlock()
	restoreTables(s.t, s.standby, dumpTables(s.t, s.primary, "s3_head", "s3_rows"))
}

func (s *simulation) injectGatewayFault(_ context.Context, random *rand.Rand) {
	gateway := s.drawGateway(random)
	if gateway == nil || random.IntN(4) == 0 {
		gateway.kill()
		return
	}
	faults := []*faultPeriod{&gateway.link.pause, &gateway.link.databaseCut, &gateway.link.storeCut}
	faults[random.IntN(len(faults))].start(drawDuration(random, 8*time.Second))
}

func (s *simulation) deleteOrphans(ctx context.Context, random *rand.Rand) {
	if gateway := s.drawGateway(random); gateway != nil {
		// The faults make it fail often. The history checks what it deletes.
		_, _ = gateway.Check(ctx, CheckOptions{ShouldDeleteOrphans: true})
	}
}

// loseDatabase drops the head or its last commits, and with them every gateway's memory in half of the cases.
func (s *simulation) loseDatabase(_ context.Context, random *rand.Rand) {
	s.primary.mutex.Lock()
	defer s.primary.mutex.Unlock()
	if len(s.backups) == 0 {
		return
	}
	backup := s.backups[random.IntN(len(s.backups))]
	if random.IntN(4) == 0 {
		backup = tableDump{"s3_head": nil}
	}
	if s.keepsFormerPrimary {
		// Few lost commits let the new primary continue without a rebuild.
		backup = s.backups[max(0, len(s.backups)-1-random.IntN(3))]
		s.keepFormerPrimary(random)
	}
	restoreTables(s.t, s.primary, backup)
	s.backups = nil
	s.recordLoss()
	if s.changesServer {
		s.primary.failoverCount.Add(1)
	}
	if !s.keepsFormerPrimary && random.IntN(2) == 0 {
		for gatewayIndex := range s.gateways {
			s.gateways[gatewayIndex].Load().kill()
		}
	}
}

func (s *simulation) keepFormerPrimary(random *rand.Rand) {
	restoreTables(s.t, s.formerPrimary, dumpTables(s.t, s.primary))
	// The former primary is another file, which has to keep the server ID of the primary.
	readServerID := func(server *databaseServer) (serverID int64) {
		_, err := sqldb.QueryRow(context.Background(), server, "SELECT "+sqldb.ServerID, nil, &serverID)
		requireSuccess(s.t, err)
		return serverID
	}
	s.formerPrimary.failoverCount.Add(readServerID(s.primary) - readServerID(s.formerPrimary))
	if gateway := s.drawGateway(random); gateway != nil {
		duration := drawDuration(random, 20*time.Second)
		gateway.link.formerPrimaryUse.start(duration)
		if random.IntN(2) == 0 {
			gateway.link.isolation.start(duration)
		}
	}
}

// rebuildIfRefused acts as an operator, who rebuilds only a database that the gateways refuse.
func (s *simulation) rebuildIfRefused(ctx context.Context, random *rand.Rand) {
	operator := s.connectProcess(&simulatedLink{simulation: s, linkSeed: random.Uint64()}, false)
	if current, err := readHead(ctx, operator.database); current.isStale || errors.Is(err, ErrNotInitialized) {
		// The manual has the operator stop every gateway. Only those of a former primary can still write.
		for gatewayIndex := range s.gateways {
			if gateway := s.gateways[gatewayIndex].Load(); gateway != nil && gateway.link.formerPrimaryUse.getRemainder() > 0 {
				gateway.kill()
			}
		}
		if _, err := operator.rebuildDatabase(ctx, RebuildOptions{}); err == nil {
			s.rebuildCount.Add(1)
		}
	}
}

func (s *simulation) observeCommit(server *databaseServer) {
	current, err := readHead(context.Background(), server)
	if errors.Is(err, ErrNotInitialized) {
		s.backups = nil
		return
	}
	requireSuccess(s.t, err)
	s.recordHead(server, current)
	if server != s.primary {
		return
	}
	const maxBackupCount = 6
	s.backups = append(s.backups, dumpTables(s.t, s.primary))
	s.backups = slices.Delete(s.backups, 0, max(0, len(s.backups)-maxBackupCount))
}

// checkFinalState checks that the index has recovered, and that deleting every key frees every extent.
func (s *simulation) checkFinalState() {
	gateway := s.gateways[0].Load()
	if gateway == nil {
		s.t.Fatal("the gateway does not start after the faults")
	}
	f := &fixture{gateway.Index, s.t, &hookedStore{Store: s.videos}, createSQLitePath}
	f.putObject("0", "text")
	f.requireEqualRebuild()
	for keyIndex := range simulatedKeyCount {
		f.submitRequest(buildDelete(fmt.Sprint(keyIndex)), nil)
	}
	requireEqual(s.t, "problems", f.runCheck(CheckOptions{ShouldDeleteOrphans: true}).Problems, []string{})
	time.Sleep(3 * time.Second)
	requireEqual(s.t, "extentCount", countVideos(s.t, s.videos, videoid.ContentTypeS3Extent), 0)

	s.t.Logf("readCount=%d writeCount=%d rebuildCount=%d", s.readCount.Load(), s.writeCount.Load(), s.rebuildCount.Load())
	if s.readCount.Load() == 0 || s.writeCount.Load() == 0 {
		s.t.Error("the faults left no read or no write to check")
	}
}
