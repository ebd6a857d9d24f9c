# Lookups without the capacity disks

## Problem

A cold view may cost 19 device reads, and its fragments take 18. With 7 capacity volumes and 34 million fragments, 0.1.0 added one index
read to each fragment read, and 6.9 to each lookup of a cold video's replica. Pebble's `Get` never uses the filters of L6
(`file_cache.go`: `NeverUseFilterBlock` unless `IterOptions.UseL6Filters`), so every volume read a data block to find nothing.

## Options

Only the last was built. The other figures are arithmetic.

| Option | Verdict |
| --- | --- |
| An iterator with `UseL6Filters` | 42 MB of filters compete with data blocks for the cache, and a hit still costs a read: 15 per view |
| The capacity volumes' indexes on the fast disk | The loss of that disk means scanning all the others, and its stall blocks every lookup |
| A copy of the index tables on the fast disk | 3 GB and little memory. But 15 more device reads per view, and copies that can be stale or corrupt |
| Every entry in memory, as for small indexes | 85 to 171 bytes each: 3 to 6 GB |
| A 16-byte locator per fragment, as in Haystack | Chosen. No stored format changes |

A locator needs no key, because a payload's checksums are seeded with the key, the profile and the position: a false match fails, and the read falls
back to the index. Commit markers and tombstones have no payload to check, so they keep 61 bits of the hash. Mutations, and the inspections
that justify a drop of a fragment, still read the exact entry.

## Measurements

`BenchmarkScaleStep` on the same files, ext4, alternating three times, at a load average of 50 to 100. It counts read system calls, each of which is a device read
once the page cache is empty. The first run of each side includes a checkpoint and compactions.

| | 0.1.0 | Locators |
| --- | --- | --- |
| Reads per fragment read, its payload included | 2.017, 1.985, 1.983 | 1.025, 1.003, 1.000 |
| Reads per lookup of a cold video's replica | 6.871, 6.868, 6.869 | 0.056, 0.000, 0.000 |
| Time until the store serves | 0.7, 0.04, 0.02 s | 1.0, 0.03, 0.03 s |
| Time until all locators are loaded | | 14, 32, 16 s |
| Peak resident memory | 358, 350, 301 MiB | 1,330, 1,246, 1,272 MiB |

The price is memory: the tables take 544 MB by arithmetic, and the garbage collector lets the heap reach twice that. The node no longer stays under 1 GiB without `GOMEMLIMIT`.

A first count on tmpfs gave 2.4 reads per fragment. The non-blocking read presumably fails there, so that each read counts twice.
