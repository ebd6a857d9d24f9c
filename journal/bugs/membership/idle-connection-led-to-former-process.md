# The nodes of other cells kept writing to a replaced machine

**Found by** an independent test of fencing. A machine hung, was replaced under its host name, and resumed. A gateway of another cell counted its acknowledgements indefinitely, and 9 of 400 videos were lost with one region plus two machines.

**Cause.** A caller learns who answers at an address only when it dials, or when that process calls it. A replacement calls only its cell, and the gateway's connection had been idle throughout. `ErrFenced` made no caller dial either.

**Fix.** The former process ends its inbound connections at their next request: after a peer has found another process at its address, and after a pause of over 20 s. While such refusals last, that repeats at growing intervals, for callers with an outdated DNS entry. A caller that gets `ErrFenced` dials again.

**That fix was incomplete.** The same test cut the machine off, and stopped the replacement before it returned. The peers then found no process, and sent the refusal that an overload also causes, so 11 of 400 videos were lost.
A peer now remembers the processes that it has found at an address, and calls one superseded once it has found a later one. A node also expires its connections whenever it is fenced.

**Not chosen.** A caller that verifies each idle connection would pay the handshakes that keeping it avoids. Expiry after any silence would add handshakes to every overload.

**Cost.** After a pause of over 20 s, the first call of each idle peer fails, as after a restart. One comparison per request.
After a shorter hang or a cut link, the former process serves until its first refusal, which its heartbeat brings within about a second. Repair copies those writes to the replacement.

**Tests.** `TestIdleCallerLeavesAFormerProcess`, `TestLastingRefusalsExpireConnectionsAtGrowingIntervals`, `TestCallerThatWasReplacedUnderItsAddressIsRefused`, `TestFenceFollowsThePeersAnswers`.
