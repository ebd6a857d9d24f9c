# One state machine for every fetch

**Problem.** A gateway and a resolver each had their own loops around a shared hedging plan: four nested retries, four kinds of hedge, and a flight whose first reader ran the fetch on its own goroutine.
None of that could run on an [event loop](event-loop.md). The design there named the states. This entry records where the built machine differs from it, and why.

| Question | Designed | Built | Reason |
| --- | --- | --- | --- |
| Interface | A list of actions, and results without bytes | A `driver` interface, and a machine that keeps the buffers | Completions never run inside a call, so direct calls are safe. The property test then covers verification and the release of every buffer too |
| A gateway that is the resolver | Its flight changes its role | It calls itself, and skips the second digest | The two roles fetch different ranges, because a resolver reads ahead, and only one retains them. So one type of table has two instances |
| Small rebuilds | 15 calls that linger and share writes | One message per holder and interval, as before, but per loop and without a lock | Lingering (commit `9808a6b`) sent 40 requests across regions for 20 videos, where `TestSmallRebuildsShareMessagesOnlyInSmallCell` allows 9 |
| Deadlines | Only waiters have them | The fetch has its first waiter's, and a later waiter retries | A context with a deadline took a small miss to 32 allocations, against a budget of 30. A later slice's deadline also depends on whether a resolver has failed, which only the machine knows |
| A cold flight with more readers | Not covered | It asks a candidate every 200 ms, and changes its queue if the video has become popular | Before, each later reader abandoned it after 200 ms |

**Size.** The target was fewer lines, and it was missed. Without tests, `read`, `rebuild`, `chunkfetch` and `smallobject` had 3,445 lines, and `read`, `rebuild`, `fetch` and `flight` have about 4,800.
Part of that is one action per line. The rest is state that goroutines kept on their stacks, a task type for each continuation, and a memory queue that was a library's semaphore.

**Cost.** `BenchmarkRead` on 4 cores of a busy AMD EPYC guest, in three alternating runs. It reads through a blocking stream, and `15792b7` also has the connections between nodes on the loop, so this is not the machine alone.

| CPU time per read | `ecc8f5a` | `15792b7` | Allocations |
| --- | --- | --- | --- |
| Small cold read, µs | 307, 328, 308 | 254, 232, 260 | 82, then 39 |
| Small miss, µs | 120, 157, 97 | 148, 147, 110 | 29, then 24 |
| Real-size cold read, ms | 21.4, 18.2, 21.9 | 24.2, 19.0, 24.1 | 1,370, then 1,390 |
| Real-size miss, ms | 20.6, 19.3, 17.3 | 22.3, 19.7, 19.3 | 710, then 660 |

Only the small cold read gained. Real sizes took 2 to 13% longer in every pair, which is less than the spread between runs, and was not explained.

## Silent nodes

These are latencies in the simulation, whose round trip between regions is 80 to 100 ms.

| Case | Before | Now | Change |
| --- | --- | --- | --- |
| A first chunk from start shards, with the resolver paused | About 120 ms | Under 40 | The hedge follows the usual latency of a shard, and not three times that of a whole chunk |
| The same with the owner paused | About 120 ms | Under 70 | The second candidate names no resolver, and the gateway rebuilds that chunk itself |
| A later reader of 100 KB, with the resolver paused | About 400 ms | Under 220 | The resolver is replaced once it is suspect and has sent nothing for 100 ms |
| A burst on 100 KB, with the owner killed after 8 ms | Two rebuilds | One | The owner announces its choice for every video above 64 KiB |
| A replica read after the second cut of a flapping link | 1.5 s | Under 0.75 | A node that is still catching up resumes its isolation after 280 ms of silence, for 3.5 s after the last one |

A read of 100 KB behind a paused owner still waits 100 ms for it, where the vote waited only for the hedge.

## Wrong guesses

- **A resolver that depends only on the ID,** for videos between 64 and 256 KiB, needs no owner and would end that wait. It was built, and broke three scenarios. One showed a real cost: a node watches the links only while it rebuilds,
  so reads through resolvers that had been idle took 259 ms instead of 101 a second after a cut.
- **Replacing a resolver as soon as it is suspect** was rejected by reading: a wait of 10 ms for a core during a ping would cause a second rebuild. Silence is the better evidence, because a busy node sends something.
- **The faster hedge outran the failure detector.** The view's next request came before the paused resolver was suspect, and waited 413 ms. A resolver that has lost such a hedge now counts as suspect while it stays silent.
- **A refused hedge was repeated without a pause** when no other request was pending, which spun a loop in one scenario. The property test lacked candidates that name no resolver, and a bound on its calls.
- **A pooled call reused its request's bytes** while a canceled request was still queued. Only `TestRunsReplayExactly` noticed, because the outcome depended on the pool.
- **Silence alone extended the flapping state,** so a connected region with a backlog served a deleted video after 5 s in `TestRegionWithBacklogServesNoDeletedVideo`. Now only unanswered pings extend it.
- **A batch's responses were expected to leave one by one.** They are complete in one turn, outgrew the transport's pooled send buffers, and allocated 100 KB per read until those grew from pools too.
- **One candidate was expected to see every view.** A gateway turns from a slow one to the next, whose count starts at zero, so a rising video was refused for 6.5 s instead of 4. The resolver now also counts its own refusals.
