# Fewer passes per byte

**Problem.** With [play URLs](play-urls.md), the steered mixes and an upload still missed their CPU targets, in runs on a machine too busy to say why.
**All of them are still missed.** This entry has the profiles, what each change gained, and what stands in the way.

## Method

All runs had 30 nodes on tmpfs, with a half-life of 2 s, in guests of 32 AMD EPYC cores that ran nothing else. None had a killed node, or lasted the 60 s of a steady state.
Real-size libraries had 24 hot and 360 to 600 cold videos. Every byte was compared.

**Wrong guess:** that an idle guest gives a clean figure. Alone in one, the same binary gave 1.4, 1.6 and 1.8 GB per CPU-second within eight minutes, although the host withheld under 0.2% of the CPU time.
The cause is probably the host's other guests, through the shared cache and memory, and the drift of a small hot set. BLAKE3 took 0.26 to 0.39 ns per byte in the profiles, against 0.16 in its microbenchmark.

So variants ran **at the same time**: up to four clusters on the same 16 cores, with one schedule of reads. That makes the absolute figures worse, and still leaves about 7% of noise in a ratio.

## Where the time goes

Each column is one `perf` profile of 25 s at `ec316bed`, and each stack counts in one row. Three clusters ran at once, on 4 cores each. Only the first and the last column were not overloaded, and the first missed its latency limits.

| Share of the CPU time, % | Real size, steered | Real size | Small, steered | Small | Uploads with demotions |
| --- | --- | --- | --- | --- | --- |
| `sendfile` to viewers | 15.8 | 9.9 | | | |
| Copying sends to viewers | 14.6 | 18.6 | 24.2 | 22.1 | |
| Receiving from clients, in the kernel | 0.4 | 0.3 | 3.1 | 2.4 | 0.9 |
| Computing play URLs | 0.1 | | 4.1 | | |
| Filling the cache | 3.8 | 3.1 | 0.5 | 0.9 | |
| Between nodes: TCP | 12.5 | 13.4 | 9.8 | 11.7 | 14.5 |
| Between nodes: AES-GCM | 8.7 | 11.5 | 1.4 | 2.4 | 14.1 |
| Between nodes: the four copies around it | 3.8 | 5.4 | 0.9 | 1.6 | 5.5 |
| Digests, checksums and Reed-Solomon | 8.0 | 8.5 | 1.8 | 2.5 | 14.6 |
| Files | 7.0 | 7.6 | 3.1 | 4.7 | 22.7 |
| Polls, wake-ups and schedulers | 8.6 | 5.7 | 5.9 | 5.2 | 6.2 |
| Page faults, allocation and collection | 1.8 | 2.2 | 4.8 | 4.3 | 6.2 |
| All other code | 14.9 | 13.9 | 40.5 | 42.1 | 15.3 |
| **Cost** | 0.77 ns per byte | 1.03 | 73 µs per read | 72 | 389 ms |
| The limit, estimated from the least passes at their best speeds | 0.20 | | 33 | | 75 |
| Rate; busy cores of 4 | 600/s; 3.1 | 600/s; 3.7 | 56,000/s; 3.9 | 56,000/s; 3.9 | 5/s; 2.2 |
| Hot reads or uploads, p50; p99 in ms | 2.1; 50 | 7.2; 5% refused | 15; 590 | 10; 164 | 250; 1,671 |

The steered real-size reads of 50 ms or more waited 28 ms for their node's loop, 24 ms for a peer, 20 ms in sockets and 6 ms in the generator, and never for a disk. So the last ones waited for cores.

A build that logged every response of that mix gave these shares of the bytes, in three runs with the new threshold of `sendfile`:

| Source | Share of the bytes, % |
| --- | --- |
| The cache, by `sendfile` | 88 to 93 |
| The cache, by copy | 1.7 to 2.6 |
| A replica | 1.0 to 3.3 |
| A rebuild | 4.4 to 4.9 |

**Wrong guess:** that a read from the holder's own replica is the common case, and worth fewer passes. A holder caches the video at its first read. Reading and hashing replicas is under 5% of the profile, and its checksums about 0.4%.
The hits have nine tenths of the bytes and about a quarter of the time. The rest belongs to the bytes that are rebuilt or uploaded, which steering cannot remove.

## What each change gains alone

The figures are CPU time per read, as a multiple of the shipped code's in the same run. The steered real-size mix ran at 450 reads/s for 25 s, with caches of 384 MiB.

| Variant | CPU time | Decision |
| --- | --- | --- |
| `sendfile` after 32 sends from a segment, as before | 1.08, 0.94, 1.09; 1.28 in an overloaded run | Replaced by **8** |
| `sendfile` from the first send | 1.00; 1.11 in the overloaded run | No: one hit would make a segment's pages be replaced |
| A cold view fetches its first 4 MiB at once, which saves 15 of about 45 calls | 0.96, 1.01 | No gain, and an abandoned view wastes more |
| No cold video is cached unless it is popular | 0.93, 1.03 | No gain |
| Play URLs avoid no slow node | 0.98, 0.97 | Only a bound |
| Release 0.6.0, not steered | 1.45, 1.22, 1.36, 1.26, 1.57; 1.34 in the overloaded run | |

**The threshold of `sendfile`.** This kernel zeroes every page that it allocates, and that takes twice as long as the copy itself. So a copying send costs several times as much as `sendfile`,
and replacing a segment's pages repays itself after about one view, or 8 sends. The profile predicts a gain of about 5%. The runs' median is 8%, but that is within their noise, and three alternating runs showed none:
1.5, 1.6 and 1.7 GB per CPU-second before, and 1.8, 1.6 and 1.4 after.

**Slow nodes.** On 5 cores at about half of their capacity, 12 to 41% of the cold reads entered at another node than the preferred one, probably because a node that encodes or sends a large video answers its poll late.
That is most of the range of the replicas' share above. It costs 2 to 3%, and avoiding slow nodes is worth that.

**A buffer for each concurrent encoding** (commit `cc36edff`) was meant to remove the encoder's page faults, 2.8% of an upload. Three alternating runs at 10 uploads a second took 268, 247 and 268 ms per upload without it,
and 250, 261 and 264 with it. Both had 17 to 19 page faults per upload. It was removed.

**Sharing counts starts.** The threshold for [home nodes](play-urls.md#connections-always-the-holder-or-home-nodes) counted whole views, although a prefetch saves a connection too. A sample now also has the responses that begin at the first byte.
Later ranges do not count, because they reuse their view's connection. These are two seeds of `BenchmarkFleet`, a simulation of 800 nodes in which ten of eleven reads take one chunk:

| Threshold | New connections per read | The busiest node's bytes over the mean | Hot videos that a node serves, in whole GB |
| --- | --- | --- | --- |
| Whole views | 0.52, 0.52 | 1.85, 1.86 | 0.44, 0.31 |
| **Starts** | **0.35, 0.35** | 1.49, 1.71 | 1.8, 1.7 |

The standard mix has 0.35 and 0.36 with either. It was not measured on real processes.

**The generator** spent 7% of its CPU time in the small mix on `encoding/json`, and now uses `fastjson`. That is no cost of a node.

## Against the targets

The rows of each pair ran at the same time, three times, for 12 to 25 s. The two real-size pairs also ran beside each other, and the first of their runs was overloaded.

| Work | Runs | Target |
| --- | --- | --- |
| The steered real-size mix, GB per CPU-second, in the six runs above | 1.4 to 1.6, and 0.87 when overloaded. That is 1.26 to 1.52 times release 0.6.0 | 2.5, and 1.6 times |
| The same over TLS, at 350 reads/s | 0.59, 0.73, 0.65 | 1.1 |
| With OpenSSL 3.6 | 0.54, 0.66, 0.66 | |
| The real-size mix without steering, ms per read | 7.8, 6.3, 7.2 | No worse |
| With `sendfile` after 32 sends | 8.0, 7.1, 7.2 | |
| The steered small mix, µs per read, at 60,000 reads/s | 60, 69, 65 | 44 |
| Without steering | 64, 71, 68 | |
| An upload with its demotion, ms | 274, 272, 249 | 200 |
| With OpenSSL 3.6 | 286, 218, 288 | |

So steering saves 3 to 6% of the small mix, after paying for its play URLs. No peak was searched, and SeaweedFS was not run.
The two clusters' uploads had different sizes. Per byte between regions, OpenSSL took 1.06, 1.02 and 0.99 times the default build's CPU time.

**The OpenSSL build gained nothing here,** against [1.13 to 1.30](openssl-cipher.md#both-builds) on 12 nodes. The cause was not isolated: these runs recorded neither the processor's VAES flag nor the library that the nodes had loaded.
With 120 nodes in one guest, the cipher may wait for memory at either speed, and each call of C may wake an idle node's monitor thread.

## What stands in the way

| Design | The most that it could save | Why it was not built |
| --- | --- | --- |
| Kernel TLS between nodes | Most of the cipher and its copies: 12% of the real-size mix, and 20% of an upload | The guests' kernel lacks it, so it could not be tested |
| Records of our own, sealed and opened without copies | 3.8% of the mix, and 5.5% of an upload. A first access to the source and to the destination remains | Their nonces, key updates and order would be our own cryptography |
| `sendfile` of rebuilt chunks and of encrypted batches | The kernel's zeroing and copy, about 11% of the mix | A socket references the pages after its acknowledgement if the client is local, so each send needs new pages, which are zeroed too |
| Fewer digests and checksums | 8% of the mix, and 15% of an upload | Each is a verification |
| Cheaper play URLs | 7.3% of the small mix, of which 2.4 send the response, 1.6 rank nodes and 0.8 authenticate IDs | Ten IDs take 8 µs alone and about 27 µs in the mix, so most of it is probably cache misses |
| Steering a small cold video to its group's owner | One call for half of the cold reads, about 1% of the small mix (estimate) | A real-size video belongs at the primary with its head |

All rows together would remove about a third of the real-size mix, and 2.5 GB per CPU-second needs that much on these guests.

**Sealing an upload with its last chunk** was not built. `TestUploadThatIsRefusedInCutIsNotListed` requires that a cut during the first round trip gives a refusal, and leaves nothing stored.
A seal that leaves at once can reach another region before such a cut, while its acknowledgement does not return. The gateway then cannot know the outcome, so no such design passes the test.
A seal could follow the last chunk once an earlier chunk has its quorum. That would save a round trip for a body that takes longer than one to arrive, but no CPU time, and it would double the time in which a cut gives `504`.
