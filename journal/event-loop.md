# An event loop for reads

This is a design with measured prototypes. Only `bench/floor` and [the removal of the vote](owner-names-the-resolver.md) are built.
Stage 1 moves the transport and the cold read to the loop, and stage 2 hits and misses. A constant without a measurement beside it is a starting value.

## Problem

The small mix costs about 77 µs per read, and the target is 34. No function of ours has 1% of its profile, so there is nothing left to tune.
These are the shares of 26,500 `perf` samples, before the vote was removed, at 18,000 reads/s on three cores of a busy machine:

| Calls: sending and receiving | Viewers: the same | Schedulers and polling | Logic of misses and cold reads | Uploads and tiering | Other |
| --- | --- | --- | --- | --- | --- |
| 26% | 19% | 14% | 22% | 13% | 6% |

Ciphers, digests, checksums and decoding together are 4%.

## Experiments

`bench/floor` runs 30 bare loops on 8 cores of an AMD EPYC guest, with `GOMAXPROCS=1` and a poll every 5 ms. Each variant was a switch in a copy of it (`experiments/` in commit `3700ad1`), and ran three times for 2 s, in random order.
Figures are CPU µs per read at 80,000 reads/s. In this first series a cluster ran on the guest's other cores, and differences under 3 µs are noise.

| Question | Option | Runs | Decision |
| --- | --- | --- | --- |
| Which loop? Hits only, no wait between polls | A goroutine per connection | 74.5, 72.3, 71.3 | |
| | gnet 2.9.7 | 82.3, 82.1, 80.5 | No TLS |
| | nbio 1.6.8 | 81.0, 77.2, 81.4 | Its TLS is a fork of `crypto/tls` |
| | netpoll 0.7.2 | 85.8, 85.1, 85.3 | No TLS |
| | `x/sys/unix`, blocking in `epoll_wait` | 81.6, 79.2, 81.0 | |
| | `x/sys/unix`, parked in the Go runtime | 40.9, 37.7, 39.9 | **Chosen.** The libraries all block in `epoll_wait` |
| How to sleep between polls? | `time.Sleep` | 39.1, 36.1, 35.0 | While a job is outstanding |
| | The same, with the loop's epoll in the runtime's | 56.4, 50.9, 54.9 | Each request wakes a thread, hence the gate |
| | `nanosleep` as a normal system call | 41.3, 42.3, 41.1 | |
| | `nanosleep` as a raw one | 36.7, 31.0, 34.2 | **Chosen** |
| | With `GOMAXPROCS=8`: `time.Sleep`; raw | 42.4, 41.6, 40.1; 36.9, 34.8, 32.5 | |
| For how long? | 1 ms: hit p50 0.9 ms, cold p99 122 ms | 48.1, 48.6, 48.2 | Without a wait, hit p50 is 0.2 ms |
| | 2 ms: 1.6 and 127 | 42.8, 45.4, 45.1 | |
| | 5 ms: 3.4 and 143. The base of the rows below | 38.4, 38.2, 40.9 | **The maximum at first** |
| | 10 ms: 6.2 and 167 | 35.7, 34.3, 37.3 | |
| Who reads a cached file? | The loop, after `cachestat` has found the pages | 38.5, 38.0, 39.9 | It would need a second read path through the store |
| | A goroutine per read | 43.8, 40.7, 37.8 | **Chosen** |
| | One goroutine per turn | 40.0, 42.7, 37.6 | No gain, and one read can block the others |
| | The same, with `GOMAXPROCS=8` | 55.3, 48.5, 44.1 | Against 42.4, 41.6, 40.1: it wakes a thread, for 1 to 3% of a core per node |
| Fewer messages? | No batches of shard requests: cold p99 112 ms | 46.5, 44.4, 46.5 | Batches stay |
| | A connection per direction, as today, instead of per pair | 41.5, 40.3, 37.1 | Unchanged |
| | A miss prefers the primary that already has output | 38.5, 35.2, 37.5 | Not built |
| | That, and writing to peers in every second turn | 38.4, 39.4, 36.1 | Not built |

| Another experiment | Result |
| --- | --- |
| One process with 1, 2, 4 and 8 loops, hits from the product's shared cache, closed loop | 74 to 99, 155 to 172, 280 to 356 and 435 to 488 thousand a second. The generator had 8 cores, and may limit the last |
| 8 loops that share one histogram and one counter | 2 to 4% fewer |
| Small hits beside 700 MiB/s of encrypted responses, on 4 cores: in jobs; on the loop | p50 147 to 187 µs and p99 1.3 to 1.8 ms; p50 225 to 398 µs and p99 2.2 to 2.7 ms. Alone, 140 µs and 0.3 ms |
| `crypto/tls` with `EAGAIN` after every byte; during the handshake | All 100,000 bytes arrive; the error is permanent |
| Sealing and opening 128 B, 8.3 KB, 64 KiB and 256 KiB (one run, busy machine) | 0.8, 5.6, 47 and 150 µs, which sets `MaxInlineBytes` |
| Waking a parked loop and getting its answer: by a read deadline; by an `eventfd` | 0.9 µs; 3.5 µs |
| `RWF_NOWAIT` on ext4 (one run, busy machine): cached; uncached | p50 1.8 µs; p50 5 µs, p99 134 µs and at most 0.6 ms |

In the same series, a rebuild on the owner, which is the base above, cost 38.4, 38.2 and 40.9 µs per read. A candidate and then the rotation's resolver cost 36.4, 33.7 and 38.7, and the rotation alone 33.9, 34.0 and 34.6.
A second series had the guest to itself, on a noisy host. Runs with a star dropped over 0.05% of their requests.

| Variant | 80,000 reads/s | 184,000 reads/s, which is 23,000 per core |
| --- | --- | --- |
| Hits only | 36.2, 33.0, 38.4 | 28.1, 26.6, 26.4 |
| The owner rebuilds | 38.1, 34.1, 45.8 | 33.9, 30.2, 33.7 |
| The same, with batches of 55 ms | 38.2, 35.7, 38.2 | 32.5, 30.1, 35.5 |
| The rotation alone | 36.3, 33.6, 42.1 | 29.0, 29.4, 36.4 |
| A candidate, then the rotation: `floor`'s default, and the base of the rows below | 36.2, 34.4, 32.2 | 34.0, 28.6, 28.3 |
| TLS to viewers | 48.0, 44.6, 58.6 | |
| A raw sleep after a yield | 33.6, 32.4, 30.6 | 31.4, 26.5, 36.6 |
| That, every 10 ms | 31.6*, 30.1*, 37.3* | 26.4, 29.1, 31.2 |
| That, every 5 ms, with `SCHED_BATCH` | 31.1, 30.7*, 38.1 | 33.1*, 27.9, 30.9 |

**Wrong guesses.** A library's loop was expected to beat goroutines, and `time.Sleep` to be as cheap as a raw sleep. Both lose to the runtime's own wake-ups.
One worker per turn was designed, with a rule against head-of-line blocking, before it measured as no gain. Rebuilding on the owner was expected to save CPU time, because it saves a call.

## Rules

1. Each object belongs to one loop, and needs no lock. Other goroutines reach it only through `Post`.
2. Code on a loop never blocks. It touches no file, index or log handler, and takes only locks that nobody holds across I/O or a large copy.
3. One step on a loop processes at most `MaxInlineBytes`. The same function runs as a job above that, so size selects a goroutine and never a protocol.
4. A completion runs exactly once, on the loop that started the operation, and never inside the call that started or canceled it.
5. An object returns to its pool only when all its calls and jobs have completed. So no completion needs a generation number.

## The loop

`platform/eventloop` knows nothing of videos.

```go
package eventloop

const MaxInlineBytes = 64 << 10

// Instant is the monotonic time since the start of a Group.
type Instant = time.Duration

// Task is implemented by a long-lived pointer, so scheduling it allocates nothing.
type Task interface{ RunOnLoop(loop *Loop) }

// TaskFunc is for paths that may allocate.
type TaskFunc func(loop *Loop)

func (run TaskFunc) RunOnLoop(loop *Loop)

// Job runs RunOffLoop on a worker, and then RunOnLoop. The worker owns the job's fields and buffers until then.
type Job interface {
	Task
	RunOffLoop()
}

type JobKind uint8

const (
	JobShort JobKind = iota // Usually microseconds, but it may wait for a disk. The turn waits briefly for it.
	JobBytes                // Computation or non-blocking socket I/O. At most GOMAXPROCS run at once.
	JobLong                 // It may block, and gets a worker at once.
)

// Timer is embedded in its owner. A loop has one 4-ary heap of them, and no runtime timer for any of them.
type Timer struct {
	Task      Task
	dueAt     Instant
	heapIndex int
}

type Loop struct{}

func (loop *Loop) Post(task Task)  // The only method for other goroutines, besides GetIndex.
func (loop *Loop) Defer(task Task) // Runs task in the write phase of this turn.
func (loop *Loop) StartJob(job Job, kind JobKind)
func (loop *Loop) RunSized(job Job, sizeBytes int) // Inline up to MaxInlineBytes, and otherwise JobBytes.
func (loop *Loop) SetTimer(timer *Timer, dueAt Instant)
func (loop *Loop) StopTimer(timer *Timer)
func (loop *Loop) GetIndex() int
func (loop *Loop) GetTime() Instant // Read from the clock at each phase, and after every 16 events.
func (loop *Loop) GetQueueTime() time.Duration

// Sample describes the turns of one loop since its previous sample.
type Sample struct {
	LoopIndex, EventCount           int
	Elapsed, BusyTime, MinQueueTime time.Duration
	OldestJobAge                    [3]time.Duration // By JobKind.
}

type Options struct {
	MaxLoopCount       int
	HasSockets         bool                 // If false, a loop waits on a channel and one time.Timer.
	GetSchedulingDelay func() time.Duration // nil disables the wait between polls.
	ObserveSample      func(Sample)         // On the loop, at most every 5 ms, and before it parks after a backlog.
}

type Group struct{}

func NewGroup(options Options) (*Group, error)
func (group *Group) SelectLoop() *Loop // One of the active loops, in turn.
func (group *Group) GetMaxLoopCount() int
func (group *Group) Close() // After its users have closed. It runs the queued tasks, and drops later ones.
```

A *turn* has five phases:

1. **Poll** with `epoll_pwait` and a zero timeout, edge-triggered, for up to 512 events.
2. **Read** the peers, then run the posted tasks, then read the viewers.
3. **Run the due timers.** They follow the input, so a process that was paused blames no peer whose answer is in a socket.
4. **Take the completions of this turn's short jobs** (see [Disks](#disks-and-large-transfers)).
5. **Write** once to each connection that has output. A viewer's response is written at once, in phase 2.

**Waiting.** A loop is an ordinary goroutine, with no locked thread, and it never blocks in `epoll_wait`. Between polls it sleeps in a raw `nanosleep`, which keeps its processor, and which only a signal ends.
With `GOMAXPROCS=1` it first passes through the runtime's poller and yields, as `coalescer.pollUntil` does, so that other goroutines run. While a job is outstanding it uses `time.Sleep`. It never changes `GOMAXPROCS`.
After a turn without work it parks in `RawConn.Read` on a *gate*: a second epoll descriptor, which the runtime watches, and which holds the loop's descriptor with `EPOLLONESHOT`.
The loop arms the gate only when it parks. The gate's read deadline is the next timer. `Post` appends to a list under a mutex and, if it swaps `isParked` to false, sets that deadline to the past.
To lose no wake-up, the loop sets the deadline, then `isParked`, and then checks the list. A loop that has not slept for 1 ms calls `runtime.Gosched`.

**The wait between polls** is one pure function for every deployment, evaluated every 100 ms. It counts from the start of a turn, so a saturated loop never sleeps.

| Condition, in order | Interval |
| --- | --- |
| Under 400 events a second | 0, so an idle node adds no latency |
| The event rate fell by a fifth after the last increase | 0, with exponential backoff: the clients wait for each response, as in today's `dedicatedPolicy` |
| The process waits for cores, by today's test in `computeSharedInterval` | 1 ms more, up to 5 ms |
| Otherwise | 1 ms toward 2 ms above 1,000 events a second, and toward 0 below |

A loop with a `JobBytes` outstanding parks instead of sleeping, so a transfer never pays the interval per slice.
In stage 1 the viewers are still on goroutines, and need the coalescer. `GetSchedulingDelay` is therefore nil until stage 2, the coalescer's poll opens the gate,
and a loop that `Post` has woken yields once before its turn, so that the requests of one poll share their writes.

**Queue time** is the time since the last poll that emptied the ready list, minus the interval that the loop chose to sleep, or the time since it was unparked.
So it includes a long turn, a backlog of events and a late wake-up, and costs no system call.

## Connections and TLS

`crypto/tls` stays the record layer. It treats a temporary error from `Read` as retryable and keeps the partial record, which `rpc/socket.go` already relies on.
An error during the handshake or from `Write` is permanent. So the handshake blocks a goroutine, and `Write` only appends to a buffer.

```go
package eventloop

// ErrWouldBlock is syscall.EAGAIN, which is a temporary net.Error.
var ErrWouldBlock error

// Stream is a TCP connection, with or without TLS. Its read side and its write side each belong either to its loop or
// to one job. An idle Stream holds no pooled buffer.
type Stream struct{}

// StreamHandler runs on the loop. HandleReadable also reports the end of the stream and errors, through Read.
type StreamHandler interface {
	HandleReadable(loop *Loop)
	HandleWritable(loop *Loop) // Only after a Flush that left bytes.
}

// OpenStream blocks for the handshake, unless newSession is nil. It then duplicates the descriptor and closes
// connection, which removes the socket from the runtime's poller.
func OpenStream(ctx context.Context, connection *net.TCPConn, newSession func(net.Conn) *tls.Conn) (*Stream, error)

// Attach schedules one HandleReadable, because the handshake may have buffered records. Peers set isUrgent.
func (stream *Stream) Attach(loop *Loop, handler StreamHandler, isUrgent bool) error
func (stream *Stream) GetTLSState() tls.ConnectionState
func (stream *Stream) Read(plaintext []byte) (int, error)
func (stream *Stream) Write(plaintext []byte) (int, error) // Encrypts into the output buffer, and never blocks.
func (stream *Stream) Flush() (unsentBytes int, err error) // One system call.
func (stream *Stream) GetByteCounts() (receivedBytes, sentBytes int64)
func (stream *Stream) Shutdown() // Makes both sides fail, also in a job.
func (stream *Stream) Close()    // Only while no job has a side, because the kernel reuses the descriptor.
```

A short `recvfrom` proves that the socket is empty, so `Read` makes no second call until the next event. The exception is an event with `EPOLLRDHUP`, after which it reads to the end.
That flag is atomic, since a job may own the read side. A caller encrypts more only while under 256 KiB is unsent, so that small messages can still overtake large ones.
`Read` can itself produce output, an alert or a key update, so the output buffer keeps its mutex. Socket calls are raw, except under the race detector, as in `rpc/syscall_race.go`.
Stage 2 adds `FlushWith(payload)`, `SendFile`, and `Detach`, which gives a connection with any other request to a goroutine.

## Calls

`rpc.Peer.Send`, `rpc.Handler`, `peer.Start` and `peer.Handle` keep their signatures, so uploads, repair and the control plane do not change. `Send` encodes on its caller's goroutine, and posts.
Its `done` then runs on a loop, so every existing callback must be checked against rule 2. Its `cancel` completes later, and `rpc.Call` waits for that before it returns the body to its caller.

```go
package rpc

// CallID is never 0.
type CallID uint64

// ResponseReceiver takes over the reference response.Owner.
type ResponseReceiver interface {
	HandleResponse(loop *eventloop.Loop, tag uint32, response Response)
}

// LoopPeer becomes a part of Peer. Request gains MayLinger bool, and Options gains Loops and Dispatcher.
type LoopPeer interface {
	// StartCall encodes request before it returns.
	StartCall(loop *eventloop.Loop, request *Request, receiver ResponseReceiver, tag uint32) CallID
	CancelCall(loop *eventloop.Loop, id CallID)
}

// Responder is valid until SendResponse, which must be called once, also after a cancellation.
type Responder interface {
	SendResponse(loop *eventloop.Loop, message any, err error) // Encodes message, and retains its payloads.
	SetCancelTask(task eventloop.Task)
}

// Dispatcher sees each request first, on the loop. If it returns false, Options.Handler runs as a JobLong.
type Dispatcher func(loop *eventloop.Loop, request *Incoming, responder Responder) (isTaken bool)
```

```go
package peer

// Pending is one call, embedded in its owner. The response is decoded into Response, whose slices are reused.
// The receiver releases its payloads.
type Pending[Response any] struct {
	Response Response
	Err      error
	Tag      int
	Receiver interface{ HandleReply(loop *eventloop.Loop, tag int) }
}

// StartOnLoop is Start without an allocation. Options gains MayLinger. A call to view.Self is not encoded.
func StartOnLoop[Request, Response any](loop *eventloop.Loop, view View, node clustermap.NodeIndex,
	method wire.Method[Request, Response], request *Request, options Options, pending *Pending[Response])

func (pending *Pending[Response]) CancelCall(loop *eventloop.Loop)

// Served is a pooled request. Its handler ends it with SendResponse or RunHandler.
type Served[Request, Response any] struct {
	Origin  Origin
	Request Request
}

func (served *Served[Request, Response]) SendResponse(loop *eventloop.Loop, response *Response, err error)
func (served *Served[Request, Response]) SetCancelTask(task eventloop.Task)

// RunHandler runs the function that Handle has registered for the method as a job, and sends its result.
func (served *Served[Request, Response]) RunHandler(loop *eventloop.Loop, kind eventloop.JobKind)

// HandleOnLoop registers handle. If the caller's map is newer, a JobLong fetches it first.
func HandleOnLoop[Request, Response any](network *Network, method wire.Method[Request, Response],
	handle func(loop *eventloop.Loop, served *Served[Request, Response]))

func (network *Network) GetLoops() *eventloop.Group
```

A connection keeps its calls in a table by ID, and has one timer for its pings and timeouts. `frame.go`, `queue.go` and package `health` already do no I/O, and stay.
A peer's health remains one atomic record for all loops.

**Lingering replaces `smallobject`.** A request with `MayLinger` waits for its loop's next batch, which leaves 0.45 cross-region round trips, and at most 50 ms, after the previous one.
On an idle loop that time has passed, so it leaves in the same turn. First requests for shards of up to 4 KiB linger, and hedges do not. A fetch adds the interval to their latency limit.
Lingering rebuilds prefer one remote region per node, as today.

## Disks and large transfers

**No file is read on a loop,** not even from the page cache. A read also takes the store's locks and may open a file or read the index, and `RWF_NOWAIT` submits I/O on a miss.
`ReadShards` and `ReadChunks` keep their blocking code, and with it every guard of `localstore`. Up to `MaxInlineBytes` they run as `JobShort`, and above it as `JobLong`.

Each gets a goroutine of `workers.Pool` at once. A loop that is about to sleep waits up to 1 ms for this turn's short jobs, so that their replies share the turn's writes. Any other loop yields once, and goes on.
So a slow or hung disk holds only workers. A canceled job keeps its buffers until it returns.

**Large bytes move in slices.** If a connection has more than `MaxInlineBytes` to send, a `JobBytes` takes its write side, and encrypts and writes up to 256 KiB without blocking.
Once a connection has delivered `MaxInlineBytes` in one turn, a job takes its read side and its decoder for up to 1 MiB, and returns the complete messages.
Small frames queue meanwhile and go first in the next slice, as today. A full socket holds no goroutine. Decoding, digests and insertions into the cache use `RunSized`.

## From one core to many

| State | Owner |
| --- | --- |
| A viewer's connection | One loop. It may move between requests |
| An outgoing connection to a peer | Each loop dials its own interactive one at its first call. Until that is open it uses loop 0's, through `Post`. Bulk connections and `Send` stay on loop 0 |
| An incoming connection | The active loop with the fewest |
| A fetch | The loop on which the range was first missed |
| The table of flights, the choices of resolvers | Shared, in 64 shards by the ID's hash. A waiter on another loop gets a `Post` |
| The cache, the map, health, freshness | Shared, as today. `cache.Add` must copy outside its lock before a loop may call it |
| Counters, histograms, heat samples | One set per loop, summed when they are read |

A read with one reader so never crosses loops. A node starts with one active loop, because batches shrink with every further one.
It activates another, up to `GOMAXPROCS`, when the active ones are 70% busy, and retires one after 10 s in which the rest would be under 40%.
Connections therefore multiply only on nodes that serve tens of thousands of requests a second. Real-size bytes use all cores through jobs, with one loop.
One loop for all peers was rejected by calculation: calls are over a third of the mix, so a node would stop at three cores.

## The fetch

The [built machine](fetch-machine.md) differs from this section, and batches replaced lingering.

A gateway asks a candidate and then the resolver that it names, as today. The rotation of resolvers moves into `selectResolver`.

**Asking no candidate** is the last step, and stays only if it lowers no peak rate. A published filter of cold videos cannot do it: a burst that spans two periods of the rotation would rebuild twice.
Instead the owner rebuilds what fits one chunk. A gateway sets the new field `ReadChunksRequest.MayResolve` if the video has one chunk and its ID is older than ten half-lives.
A candidate that has no replica, and is the resolver, then rebuilds and answers with the bytes, `RepeatedEnd`, `IsPopular` and the new `IsRebuilt`. That is one call, and needs no filter of cold videos.
A wrong guess costs only a later hedge, or a second call. For such a video `selectResolver` returns the owner, so the rotation goes.
For a longer one it still names the first gateway, which saves a transfer of every byte.

`datapath/fetch` is one state machine without I/O for gateways and resolvers. It grows out of `chunkfetch.Plan`.

```go
package fetch

// Environment is read-only. peer.View and admission.Gate implement it through an adapter, and tests by a table.
type Environment interface {
	chunkfetch.Peers
	EstimateLatency(node clustermap.NodeIndex, sizeBytes int64) chunkfetch.Latency
	TrySpendRetry() bool
}

type Goal struct {
	Request    wire.ReadChunksRequest
	IsResolver bool                 // It asks only disks, so that no two nodes wait on each other.
	IsProbe    bool                 // The manifest must come from as many fragments as a rebuild needs.
	Hint       clustermap.NodeIndex // A holder of a replica, or clustermap.NoNode.
	Route      chunkfetch.Route     // From the stream's previous range, if that is recent.
}

type ActionKind uint8

const (
	ActionReadReplica  ActionKind = iota // Also MayResolve, and a parent of a fan-out tree.
	ActionAskResolver                    // wire.ReadModeResolve.
	ActionReadShards                     // The fragments in Parts.
	ActionInspect                        // The check for an absent video.
	ActionReserve                        // Admission, before the first shard or remote byte.
	ActionDecode                         // Decode Parts, or take Source's replica, and verify the result.
	ActionCancel                         // This and the next have no Result.
	ActionReportSource                   // Late, failed or wrong.
	ActionStartRound                     // The driver calls StartRound with its current map.
	ActionFinish                         // With Err, or with the bytes of the last ActionDecode.
)

type Action struct {
	Kind    ActionKind
	Source  int // The index of the driver's peer.Pending, and its Tag. It is not reused in a later round.
	Node    clustermap.NodeIndex
	Mode    wire.ReadMode
	Parts   clustermap.SlotSet
	IsHedge bool
	Err     error
}

// Result ends an Action. It carries no bytes: the driver keeps the buffers, by Source.
type Result struct {
	Kind   ActionKind
	Source int
	Parts  clustermap.SlotSet // Delivered; after ActionDecode, found to be wrong.
	Route  chunkfetch.Route
	Parent clustermap.NodeIndex
	Err    error
}

type Machine struct{}

func (machine *Machine) ResetGoal(goal Goal)
func (machine *Machine) StartRound(now time.Duration, current *clustermap.Map, self clustermap.NodeIndex)
func (machine *Machine) RaiseGoal(priority wire.Priority, isHot, isResolver bool) // When a waiter joins.
func (machine *Machine) ApplyResult(now time.Duration, result Result) (needsAdvance bool)

// Advance appends to actions. It must run again at checkAt, unless that is 0.
func (machine *Machine) Advance(now time.Duration, environment Environment, actions []Action) (_ []Action, checkAt time.Duration)
```

A *round* passes through these states. Each is a list of sources in order of preference, and a number of parts that it needs.

| State | Sources | Parts | Next |
| --- | --- | --- | --- |
| Locate | This region's candidates, this node first if it has a replica; after 280 ms the other regions' | 1 | Bytes: Verify. Committed, or none has it: Delegate. A resolver goes to Gather if committed, and otherwise to Search. A known route skips this state |
| Delegate (gateways) | The named resolver, the candidates, this node | 1 | Bytes: Verify. This node's turn: it becomes a resolver, and its calls stay outstanding |
| Search | The hint and the other regions' candidates; after Gather, also this region's again | 1 | Bytes: Verify. Committed, or exhausted: Gather, once per round |
| Gather | After `ActionReserve`, the local holders with their start shards, then the better region, then the third | `2w - 3` | Complete: Verify. Exhausted: Search |
| Verify | | | Right: finish. A wrong replica: its source has failed. Wrong shards: Gather, for all parts |

A redirect inserts its parent as the next source. A tombstone finishes every state. `ActionInspect` starts after two cross-region round trips without a commit marker, and finishes the fetch as `read/absence.go` does.

**The hedge rule.** A request is counted on until it is late, or its node is suspect. Whenever the parts received and counted on are too few, the next source is asked.
Replacing a request that is only late takes a token of the node's one retry budget. Without a token, or while more than a fifth of the requests are late, it waits for five times its limit.
Today's four kinds of hedge become values of a source:

| Source | Late after | Replaced from health |
| --- | --- | --- |
| Replica, shards | The link's latency limit, as today | Suspect |
| `MayResolve` | That, plus two cross-region round trips. The next candidate asks the owner, so this hedge starts no second rebuild | Suspect |
| Resolver of a first chunk from start shards | The limit plus `health.DetectionDelay` | Suspect |
| Any other resolver | 2 s | Unresponsive; suspect for an unshared range |
| Parent | The limit plus 500 ms | Suspect |

**The retry rule.** A round fails when no source is left. The next starts with a fresh map after 100, 300 and 900 ms, and the fourth failure is final. A resolver makes one round for a peer, because the gateway retries.
A refusal is a failed source, except that it is final for a new read of one chunk. The machine has no deadline: each waiter has its own, and the fetch is canceled when its last waiter leaves.
That removes the leader, `ErrAbandoned`, and the loops around it.

**One table of flights** drives the machines, in `datapath/flight`.

```go
package flight

// Waiter is embedded in its owner. Task runs on Loop once Span or Err is set, and the owner releases Span.
type Waiter struct {
	Loop  *eventloop.Loop
	Task  eventloop.Task
	Trace *readtrace.Trace
	Span  localstore.Span // From the goal's first chunk on. It may end before the goal's range does.
	Route chunkfetch.Route
	Err   error
}

type Table struct{}

func (table *Table) JoinFlight(goal fetch.Goal, waiter *Waiter) // On waiter.Loop.
func (table *Table) LeaveFlight(waiter *Waiter)                 // Its Task still runs, with context.Canceled.

// FetchRange is JoinFlight for a goroutine: repair, promotion, and until stage 2 every viewer.
func (table *Table) FetchRange(ctx context.Context, goal fetch.Goal, trace *readtrace.Trace) chunkfetch.Answer
func (table *Table) RemoveVideo(id videoid.ID) // From any goroutine, and complete when it returns.
func (table *Table) RemoveAll()
```

A peer's request that joins a gateway's flight calls `RaiseGoal` with `isResolver`, so the flight gathers shards itself, and no cycle can form. Only rebuilt flights are retained. Read-ahead is a waiter without a client.
The guards of deletions keep their positions, and their mutants move with them: the driver reads the generation, and then `IsDeleted`, after the flight is in the table and before each round's first call;
a span has the lowest generation of its sources; `CheckServable` follows each wait and each insertion into the cache; and `awaitEvidence` precedes the first byte.

## Admission and diagnosis

```go
package admission

// Class is in order of priority.
type Class uint8

const (
	ClassControl Class = iota // Pings and deletions, which are never refused.
	ClassHot
	ClassStarted
	ClassNewCold
	ClassUpload
	ClassBackground
)

// Ticket is embedded in its owner. After a wait, Task is posted to Loop, with Err set if the ticket was refused.
type Ticket struct {
	Class     Class
	Operation Operation
	Loop      *eventloop.Loop
	Task      eventloop.Task
	Err       error
}

// Gate wraps the controller's state machine, of which a node has one. It is safe for concurrent use, and never blocks.
type Gate interface {
	AdmitRequest(class Class, queueTime time.Duration) bool // Atomic loads only. It precedes every lookup and call.
	ReserveBytes(ticket *Ticket) (isGranted bool)
	RaiseClass(ticket *Ticket, class Class)
	ReleaseBytes(ticket *Ticket, latency time.Duration, err error) // Also ends a wait, whose Task still runs.
	HasRoom(class Class, sizeBytes int64) bool                     // For read-ahead and hedged rebuilds.
	TrySpendRetry() bool
	ObserveSample(sample eventloop.Sample)
}
```

A gateway cannot know that an uncached video is cold. It admits the miss as `ClassHot`, and the owner admits the rebuild as `ClassNewCold` before any shard is asked for.
The gateway remembers a refusal for a second, so a client's retries cost no call. Until stage 2, a viewer's goroutine passes the scheduling delay as its queue time.

```go
package readtrace

type Phase uint8

const (
	PhaseQueue Phase = iota
	PhaseAdmission
	PhaseLookup // Of deletions.
	PhasePeer
	PhaseDisk
	PhaseDecode
	PhaseSend
	PhaseCount
)

// Trace is a value in every read and flight. Its phases add up to the read's latency. A nil Trace ignores every call.
type Trace struct {
	Durations      [PhaseCount]time.Duration
	SlowestNode    int32
	SlowestLatency time.Duration
}

func (trace *Trace) EnterPhase(phase Phase, now time.Duration)
func (trace *Trace) RecordReply(node int32, latency time.Duration)

// AddNested moves the phases of a flight or of a peer out of PhasePeer, as far as that covers them.
func (trace *Trace) AddNested(nested *Trace)
```

`core/readtrace` uses the loop's cached time, so a hit reads no clock for it. Read requests gain `RemainingTime` and `WantsTrace`, and their responses an optional `Trace`.

## The simulation

Each simulated process gets a real `Group` without sockets, so the product's turns, timers, jobs, flights and machines run inside the `synctest` bubble.
The simulated network stays at the level of messages. Its `StartCall` is its `Send` with a `Post` as the callback, and it delivers a request by posting it to the `Dispatcher`.
It uses the transport's rule for lingering. A seed selects one to three loops, all active. A paused process holds its messages, as today, and a crash closes its group.

Sockets and TLS are tested in `eventloop` and `rpc` on loopback, under the race detector: one byte at a time, full socket buffers, and a close or a cancellation while a job has a side.
`fetch.Machine` gets a property test with random results: it finishes once, never with unverified bytes, and succeeds whenever enough sources answer. Freed buffers are already poisoned in tests; pooled objects must be too.

## Release 0.4.0

Frames, ALPN names and method numbers do not change, and new fields are appended, so nothing needs a format version. That release accepts any number of connections from one peer.
It ignores `MayResolve` and names a resolver, which the state Delegate follows. Its gateways never set the field, and its batches of `ReadShards` are served as before.
Candidates of different releases can name different resolvers, which costs a second rebuild during an upgrade.

## Order of work

The three sets of files are disjoint. Admission and diagnosis are a fourth: `admission`, `readtrace`, `api/gateway`, the client and the generator.

| Set | Files |
| --- | --- |
| Loop | `platform/{eventloop,scheduling,buffer,workers}`, `storage/cache`, `node`, `datapath.go`, `datapath/flight`, `localstore`, `smallobject`, `rebuild/{resolver,candidate,choice,readahead,fanout,recent}.go`, `chunkfetch/{flight,priority,cache}.go` |
| Transport | `transport/*`, the users of `rpc` in `control`, and the simulation's `network_test.go` and `cluster_test.go` |
| Fetch | `datapath/{fetch,read}`, the rest of `chunkfetch` and `rebuild`, and the mutants of reads |

Each row lands alone with every test green, and needs only the rows that it names.

| | Set | Lands | Needs | Deletes |
| --- | --- | --- | --- | --- |
| 1 | Loop | `Loop` and `Group` without sockets, with one loop | | |
| 2 | Fourth | `Trace`, and `Gate` over today's windows | 1 | |
| 3 | Transport | The new wire fields, and the interfaces of calls as adapters over `Send` and `Handler`. The simulation keeps these adapters | 1 | |
| 4 | Loop | `Stream`, the poller and the gate | 1 | |
| 5 | Fetch | `Machine`, with its types first | | |
| 6 | Loop | `flight.Table` and its driver; short jobs for `ReadShards` | 2, 3, 5 | |
| 7 | Transport | Connections on the loop, and lingering | 4 | `rpc/{socket,yield,alarm,syscall,syscall_race}.go`, the goroutines and locks of connections |
| 8 | Loop, then Fetch | The resolver uses the table | 6, 7 | `smallobject`; then `rebuild/{sources,shardfetch,rebuild}.go` |
| 9 | Fetch, then Loop | The gateway uses `FetchRange` | 8 | `read/{fetch,hedge,absence}.go`, `chunkfetch/{call,exchange,timer}.go`; then the old flight table. The remaining types move to `fetch` |
| 10 | Loop | `MayResolve`, if it measures no worse | 9, 11 | The rotation |
| 11 | Fourth | The controller behind `Gate` | 2 | Both windows, and the shedder, whose signal is the candidate's answer |
| 12 | Stage 2 | Viewers on the loop, the wait between polls, several loops | 10 | `scheduling/{coalesce,policy}.go`, `DEVCLUSTER_COALESCE_WAKE_UPS`, the goroutine per viewer |

Rows 5, 6, 8 and 9 are the critical path. Row 8 is a safe point to stop.

## The budget

This is a calculation, not a measurement. The figures for release 0.4.0 are from an Intel guest.

| Class | Per read | Release 0.4.0 | With the loop | Share, µs | Where the saving is |
| --- | --- | --- | --- | --- | --- |
| Hit | 0.877 | 28 µs | 20 µs | 17.5 | Two system calls, and no goroutine, timer or allocation |
| Miss | 0.074 | 125 | 85 | 6.3 | One hand-off, on the holder, and shared writes |
| Cold read | 0.049 | 440 | 160 | 7.8 | No vote, and no goroutine, context or channel at the resolver |
| Upload and demotion | 0.0023 | 9,000 | 2,200 | 5.1 | One coordinator per cell, and cheaper calls |
| Sum | | 77 | | 36.8 | |
| With polls every 10 ms while cores are short | | | | 34.1 | Half as many wake-ups |

**The floor does not support this budget on the EPYC guest.** A bare hit took 15 µs on the Intel guest with an earlier generator, but 33 to 38 µs here at 80,000 reads/s, and 26 to 28 at 184,000.
Hits alone cost as much as the mix, and less at a higher rate. So the cause is probably waking idle cores, the generator's included, and not the work; that is unverified, and should be profiled on idle cores before stage 2.
Judge each step by its peak rate too. At 23,000 reads/s per core a read may take 43 µs, of which the floor takes about 29 and uploads 5.

**The candidate for the last step** is that longer interval. It saved 2.7 µs at the floor's median in the first series, 0.8 to 2.3 µs within the noise in the second, and [4% of the product](wake-ups.md), where it was rejected because cold reads had no margin.
Without the vote they have a small one: the floor's cold p99 is then 171 to 175 ms, but up to 199 at the higher rate. Its price is a hit p50 of 6 ms instead of 3 on busy cores, and only kilobyte videos gain.
A second candidate is the scheduling policy `SCHED_BATCH`. The floor took 35.9, 29.0 and 34.8 µs with it, but alternating halves of the product's nodes gained only 1 to 3%, on a busy machine.

## Our own TLS records are not shipped

A prototype left the handshake to `crypto/tls`, and sealed records with its own AES-GCM in VAES assembly: 6.1 to 7.7 GB/s against 2.6 to 3.1, on an Intel guest at release 0.4.0.

| Load | Change in CPU time |
| --- | --- |
| Real size, TLS to viewers | -38% ±4 |
| Real size, plain | -21% ±9 |
| Small mix | -4.2% ±1.6 |
| A real-size hit with our records and the standard cipher | -5% ±4 |

So the gain is the assembly, about 1.5 cores per machine at the planned load. Its price is cryptographic assembly, a constant-time key schedule, key updates and alerts that nobody else reviews or maintains,
and whose faults leak data without failing a test. The gain arrives without that if the standard library adopts VAES. `Stream` is the one place where kernel TLS could be added.
