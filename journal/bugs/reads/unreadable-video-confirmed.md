# `HEAD`, `304` and `Stat` confirmed videos that nobody could read

**Found by** independent tests of the clients, of backups, and of a history under random faults.

**Symptom.** In an isolated region a cold video got `503` for `GET`, but `200` for `HEAD` and `304` for a revalidation. After the loss of every disk,
a repeated `export` exited with 0. At the moment of a disk's failure, a video deleted minutes before got `304`.

**Cause.** `CheckVideo` asked one candidate whether it had a tombstone, and took a cached first chunk for the whole video.

**Fix.** It needs positive evidence: every chunk is cached, a candidate serves a replica, or the first uncached chunk after chunk 0 is really read.
Chunk 0 proves nothing, because start shards supply it. These are the calls of a `GET`, so older peers answer them as strictly.
For older gateways, a candidate now confirms only a replica, or a commit marker with enough responsive holders.

Reusing the admission of a `GET` was considered. It trusts a commit marker while the holders answer pings, and so misses lost fragments.

**Cost.** `HEAD` or `304` for a cold video rebuilds one chunk, which takes a round trip between regions, and gets `503` after 4 s on a full link.
For a hot video that is cached only in part, it takes a local call. One chunk stands for the rest, so damage confined to other chunks is left to the scrubber.
A check of the fragments has since [replaced the read of a chunk](../deletion/revalidation-filled-link.md).

**Tests.** `simulation.TestOnlyAReadableVideoIsConfirmed` and `TestCandidateWithoutRecordConfirmsNothingToOlderGateway`.
