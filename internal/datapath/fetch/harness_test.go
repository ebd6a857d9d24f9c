package fetch

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	testWidth                        = 5
	testGeneration  cache.Generation = 7
	localRoundTrip                   = time.Millisecond
	remoteRoundTrip                  = 80 * time.Millisecond
	// The machine runs on selfSlot, and the candidates name resolverSlot.
	selfSlot, resolverSlot = 4, 3

	smallVideoBytes    = 8000
	oneChunkVideoBytes = 100_000
	largeVideoBytes    = 8 * videoid.ChunkBytes // It has start shards, or else heads.
)

// testVideo is a video of group 0 with its stripe.
type testVideo struct {
	clusterMap *clustermap.Map
	codec      *erasure.Codec
	id         videoid.ID
	manifest   videoid.Manifest
	chunks     [][]byte
	stripe     *erasure.Stripe
	headLayout head.Layout
}

func createVideo(t *testing.T, width, sizeBytes int) *testVideo {
	id, content := videotest.GenerateVideo(1, 0, sizeBytes)
	video := &testVideo{clusterMap: placementtest.CreateMap(t, width, width+1), codec: erasure.NewCodec(width), id: id}
	video.clusterMap.FormatVersion = clustermap.FormatVersion3
	video.manifest, _ = videoid.ComputeManifest(content)
	video.chunks = slices.Collect(slices.Chunk(content, videoid.ChunkBytes))
	selection := uint64(1)<<(3*width) - 1
	video.stripe = video.codec.StartStripe(id, video.manifest, selection, make([]byte, video.codec.GetStripeBytes(id, selection)))
	for _, chunk := range video.chunks {
		testsupport.RequireSuccess(t, video.stripe.AppendChunk(chunk))
	}
	return video
}

// createVideoWithHeads returns a video of a cluster whose format allows heads.
func createVideoWithHeads(t *testing.T, layout head.Layout) *testVideo {
	video := createVideo(t, testWidth, largeVideoBytes)
	video.clusterMap.FormatVersion = clustermap.FormatVersion4
	video.headLayout = layout
	return video
}

func (video *testVideo) getNode(slot int) clustermap.NodeIndex {
	return video.clusterMap.Groups[0].Slots[slot].Node
}

func (video *testVideo) createGoal(role Role, first, count int) Goal {
	return Goal{Role: role, Request: wire.ReadChunksRequest{Range: wire.ChunkRange{ID: video.id, First: first, Count: count}}}
}

// fakeNode is how a node answers.
type fakeNode struct {
	replica, fragment, resolution wire.Status
	health                        health.State
	// The delays are beyond the round trip. A call whose timeout is shorter fails.
	diskDelay, resolutionDelay                     time.Duration
	diskBacklog                                    time.Duration
	lacksHead                                      bool // Its fragment has a start shard instead.
	isWrong, isStale, isSlow, redirects, isPopular bool
	lacksRecord                                    bool // It has no visibility records, like a holder outside the candidate slots.
}

type sentCall struct {
	at                             time.Duration
	slot                           int
	node                           clustermap.NodeIndex
	chunks                         wire.ReadChunksRequest
	shards                         []wire.ShardRange
	options                        peer.Options
	isAbandoned, isBatched, isHead bool
}

type event struct {
	at  time.Duration
	run func() (needsAdvance bool)
}

type failer interface {
	Fatalf(format string, arguments ...any)
}

// fakeDriver runs a machine against fake nodes, on a simulated clock. The video is cold unless a test changes them.
type fakeDriver struct {
	*testVideo
	t       failer
	machine Machine
	self    clustermap.NodeIndex
	nodes   []fakeNode
	now     time.Duration
	events  []event

	hasBudget, isAbsent, isOwnerLate bool
	roundErr, grantErr               error
	grantDelay                       time.Duration

	calls                   []*sentCall
	queues                  []memoryQueue
	operations              []admission.Operation
	ticketCount, tokenCount int // Those that are held.
	roundCount              int
	verdictCount            int
	diskLatency             time.Duration // Beyond the usual millisecond.
	busySlots               clustermap.SlotSet
	wrongNodes              []clustermap.NodeIndex
	wrongFragments          []int
	lacksCores              bool
	contents                map[*buffer.Buffer][]byte
}

func newFakeDriver(t failer, video *testVideo) *fakeDriver {
	fake := &fakeDriver{testVideo: video, t: t, hasBudget: true, contents: map[*buffer.Buffer][]byte{}}
	fake.self = video.getNode(min(selfSlot, video.clusterMap.GetWidth(0)-1))
	fake.machine.driver = fake
	cold := fakeNode{replica: wire.StatusCommitted, fragment: wire.StatusOK, resolution: wire.StatusOK}
	fake.nodes = slices.Repeat([]fakeNode{cold}, len(video.clusterMap.Nodes))
	for slot := range (video.clusterMap.GetAllSlots(0) &^ video.clusterMap.GetCandidateSlots(0)).All() {
		fake.getHolder(slot).replica = wire.StatusMissing
	}
	return fake
}

func (fake *fakeDriver) getHolder(slot int) *fakeNode { return &fake.nodes[fake.getNode(slot)] }

func (fake *fakeDriver) changeAllNodes(change func(*fakeNode)) {
	for index := range fake.nodes {
		change(&fake.nodes[index])
	}
}

func (fake *fakeDriver) scheduleEvent(delay time.Duration, run func()) {
	fake.events = append(fake.events, event{fake.now + delay, func() bool { run(); return true }})
}

// runFetch returns the answer, whose bytes it has checked and released. It also checks that nothing leaks.
func (fake *fakeDriver) runFetch(goal Goal) Answer {
	machine := &fake.machine
	machine.resetGoal(fake.now, &goal)
	checkAt := machine.advanceState(fake.now)
	for machine.state != stateDone {
		slices.SortStableFunc(fake.events, func(left, right event) int { return cmp.Compare(left.at, right.at) })
		next := event{checkAt, func() bool { return true }}
		if len(fake.events) > 0 && (checkAt == 0 || fake.events[0].at <= checkAt) {
			next, fake.events = fake.events[0], fake.events[1:]
		} else if checkAt == 0 || fake.now > time.Hour {
			fake.t.Fatalf("the machine makes no progress: state=%d now=%v checkAt=%v", machine.state, fake.now, checkAt)
		}
		fake.now = next.at
		if len(fake.calls) > 5000 {
			fake.t.Fatalf("the machine repeats its calls: state=%d now=%v", machine.state, fake.now)
		}
		if next.run() {
			checkAt = machine.advanceState(fake.now)
		}
	}
	fake.events = nil
	answer := machine.answer
	var expected [][]byte
	if answer.Err == nil {
		expected = fake.chunks[goal.Request.Range.First:goal.Request.Range.GetEnd()]
	}
	if !slices.EqualFunc(answer.Span.Chunks, expected, bytes.Equal) || answer.Err == nil && !bytes.Equal(answer.Span.Manifest, fake.manifest) {
		fake.t.Fatalf("the answer has wrong bytes: err=%v", answer.Err)
	}
	answer.Release()
	for owner, content := range fake.contents {
		if bytes.Equal(owner.Bytes(), content) { // The last release corrupts a buffer.
			fake.t.Fatalf("a received buffer was not released: err=%v", answer.Err)
		}
	}
	if fake.ticketCount != 0 {
		fake.t.Fatalf("ticketCount=%d, expected 0", fake.ticketCount)
	}
	return answer
}

func (fake *fakeDriver) listCalledSlots() (slots []int) {
	for _, sent := range fake.calls {
		slots = append(slots, sent.slot)
	}
	return slots
}

func (fake *fakeDriver) copyPayload(payload []byte, isWrong bool) *buffer.Buffer {
	owner := new(buffer.Pool).Get(len(payload))
	copy(owner.Bytes(), payload)
	if isWrong {
		owner.Bytes()[0] ^= 1
	}
	fake.contents[owner] = bytes.Clone(owner.Bytes())
	return owner
}

func (fake *fakeDriver) startCall(sent *sentCall, delay time.Duration, reply func(err error) (needsAdvance bool)) {
	sent.at = fake.now
	sent.slot = slices.IndexFunc(fake.clusterMap.Groups[0].Slots, func(slot clustermap.Slot) bool {
		return slot.Node == sent.node || slot.Previous == sent.node
	})
	fake.calls = append(fake.calls, sent)
	var err error
	if delay >= sent.options.Timeout || fake.GetHealth(sent.node) >= health.Unresponsive {
		delay, err = sent.options.Timeout, rpc.ErrTimeout
	}
	at := fake.now + fake.EstimateLink(sent.node, 0).roundTrip + delay
	fake.events = append(fake.events, event{at, func() bool { return !sent.isAbandoned && reply(err) }})
}

func (fake *fakeDriver) StartChunkRead(tag int, node clustermap.NodeIndex, request *wire.ReadChunksRequest, options peer.Options) {
	sent := &sentCall{node: node, chunks: *request, options: options}
	delay := fake.nodes[node].resolutionDelay
	if request.Mode == wire.ReadModeReplica {
		delay = fake.nodes[node].diskDelay
	} else if fake.machine.asksDisks() {
		fake.t.Fatalf("a resolver waits for another node: request=%+v", request)
	}
	fake.startCall(sent, delay, func(err error) bool {
		response := fake.answerChunks(&fake.nodes[node], &sent.chunks)
		defer response.Release()
		fake.machine.applyChunks(fake.now, tag, response, err)
		return true
	})
}

func (fake *fakeDriver) answerChunks(called *fakeNode, request *wire.ReadChunksRequest) *wire.ReadChunksResponse {
	if called.redirects && request.CanJoinTree {
		return &wire.ReadChunksResponse{Status: wire.StatusRedirect, Target: fake.getNode(2)}
	}
	response := &wire.ReadChunksResponse{Status: called.resolution, Freshness: wire.GetFreshness(!called.isStale)}
	if request.Mode == wire.ReadModeReplica {
		response.Status = called.replica
	}
	if response.Status != wire.StatusOK {
		response.HasResolver, response.IsPopular = request.NeedsResolver && !fake.isOwnerLate, called.isPopular
		response.Target = fake.getNode(resolverSlot % fake.clusterMap.GetWidth(0))
		return response
	}
	// A node verifies what it answers, unless a gateway asks. Only a link can then change the bytes.
	isWrong := called.isWrong && (request.NeedsResolver || called != &fake.nodes[fake.self])
	response.Manifest = fake.manifest
	for _, chunk := range fake.chunks[request.Range.First:request.Range.GetEnd()] {
		owner := fake.copyPayload(chunk, isWrong)
		response.Chunks, response.Owners = append(response.Chunks, owner.Bytes()), append(response.Owners, owner)
	}
	return response
}

func (fake *fakeDriver) StartShardRead(tag int, node clustermap.NodeIndex, request *wire.ReadShardsRequest, options peer.Options) {
	sent := &sentCall{node: node, shards: slices.Clone(request.Ranges), options: options}
	called := &fake.nodes[node]
	sent.isHead = request.IsHead
	fake.startCall(sent, called.diskDelay, func(err error) bool {
		var response wire.ReadShardsResponse
		defer response.Release()
		for index := 0; err == nil && index < len(sent.shards); index++ {
			result := wire.ShardResult{Status: called.fragment, Freshness: wire.GetFreshness(!called.isStale)}
			if !called.isStale && !called.lacksRecord {
				result.Freshness = wire.FreshnessVisible
			}
			payload := fake.readShards(sent.shards[index])
			if requested := sent.shards[index].Range; sent.isHead && result.Status == wire.StatusOK && called.lacksHead {
				result.Status = wire.StatusNoHead
			} else if sent.isHead && requested.Count > 0 {
				payload = slices.Concat(fake.chunks[requested.First:requested.GetEnd()]...)
			}
			if result.Status == wire.StatusOK && len(payload) > 0 {
				result.Owner = fake.copyPayload(payload, called.isWrong && sent.shards[index].Fragment == sent.slot)
				result.Shards = result.Owner.Bytes()
			}
			response.Results = append(response.Results, result)
		}
		return fake.machine.applyShards(fake.now, tag, sent.shards, response.Results)
	})
}

func (fake *fakeDriver) AddToBatch(tag int, node clustermap.NodeIndex, request *wire.ReadShardsRequest) {
	fake.StartShardRead(tag, node, request, peer.Options{Timeout: DiskTimeout})
	fake.calls[len(fake.calls)-1].isBatched = true
}

func (video *testVideo) readShards(requested wire.ShardRange) []byte {
	if requested.Range.Count == 0 {
		return video.manifest
	}
	offset, length := video.codec.GetShardRange(video.id, requested.Range.First, requested.Range.Count)
	return video.stripe.Fragments[requested.Fragment][offset:][:length]
}

func (fake *fakeDriver) AbandonCalls() {
	for _, sent := range fake.calls {
		sent.isAbandoned = true
	}
}

func (fake *fakeDriver) BeginRound() (round, error) {
	fake.roundCount++
	hasReplica := fake.nodes[fake.self].replica == wire.StatusOK
	return round{fake.clusterMap, fake.codec, fake.self, hasReplica, fake.headLayout, testGeneration}, fake.roundErr
}

func (fake *fakeDriver) StartInspection() {
	fake.scheduleEvent(remoteRoundTrip, func() { fake.machine.applyInspection(fake.now, fake.isAbsent) })
}

func (fake *fakeDriver) StartVerification() {
	fake.scheduleEvent(0, func() {
		fake.machine.verifyBytes(new(buffer.Pool))
		fake.machine.applyVerification(fake.now)
	})
}

func (fake *fakeDriver) ReserveMemory(queue memoryQueue) bool {
	fake.queues = append(fake.queues, queue)
	return true
}

func (fake *fakeDriver) ReserveBytes(operation admission.Operation) bool {
	fake.ticketCount++
	fake.operations = append(fake.operations, operation)
	if fake.grantDelay == 0 {
		return true
	}
	var err error
	if fake.machine.isRefusable() {
		err = fake.grantErr
	}
	fake.scheduleEvent(fake.grantDelay, func() { fake.machine.applyGrant(fake.now, err) })
	return false
}

func (fake *fakeDriver) EstimateLink(node clustermap.NodeIndex, _ int64) linkEstimate {
	roundTrip := localRoundTrip
	if fake.clusterMap.Nodes[node].Region != 0 {
		roundTrip = remoteRoundTrip
	}
	return linkEstimate{roundTrip, roundTrip + time.Millisecond + fake.diskLatency, roundTrip + health.GetLatencyLimit(time.Millisecond)}
}

func (fake *fakeDriver) GetSilenceDuration(node clustermap.NodeIndex) time.Duration {
	if fake.GetHealth(node) == health.Responsive {
		return 0
	}
	return time.Hour
}

func (fake *fakeDriver) GetBulkSilenceDuration(node clustermap.NodeIndex) time.Duration {
	return fake.GetSilenceDuration(node)
}

func (fake *fakeDriver) TrySpendRetry() bool {
	if fake.hasBudget {
		fake.tokenCount++
	}
	return fake.hasBudget
}

func (fake *fakeDriver) ReportWrongReplica(node clustermap.NodeIndex) {
	fake.wrongNodes = append(fake.wrongNodes, node)
}

func (fake *fakeDriver) ReportWrongHead(node clustermap.NodeIndex, _ int) {
	fake.wrongNodes = append(fake.wrongNodes, node)
}

func (fake *fakeDriver) ReportWrongShard(wrong erasure.BadShard) {
	fake.wrongFragments = append(fake.wrongFragments, wrong.Fragment)
}

func (fake *fakeDriver) GetHealth(node clustermap.NodeIndex) health.State {
	return fake.nodes[node].health
}

func (fake *fakeDriver) GetSlowLatency(node clustermap.NodeIndex) time.Duration {
	if fake.nodes[node].isSlow {
		return 50 * time.Millisecond
	}
	return 0
}

func (fake *fakeDriver) LacksCores() bool                        { return fake.lacksCores }
func (fake *fakeDriver) RefundRetry()                            { fake.tokenCount-- }
func (fake *fakeDriver) ReleaseBytes(error)                      { fake.ticketCount-- }
func (*fakeDriver) AdmitColdView(workclass.Class) bool           { return true }
func (*fakeDriver) IsLinkMeasured(clustermap.NodeIndex) bool     { return true }
func (*fakeDriver) GetCrossRegionRoundTrip(uint32) time.Duration { return remoteRoundTrip }
func (*fakeDriver) OpenBatch() (_, _ time.Duration)              { return 0, 0 }
func (fake *fakeDriver) GetResolverHealth(node clustermap.NodeIndex) health.State {
	return fake.GetHealth(node)
}
func (*fakeDriver) RecordBeatenResolver(clustermap.NodeIndex, time.Duration) {}
func (fake *fakeDriver) RecordResponse(clustermap.NodeIndex, bool)           { fake.verdictCount++ }
func (*fakeDriver) RecordFailedRead(clustermap.NodeIndex)                    {}
