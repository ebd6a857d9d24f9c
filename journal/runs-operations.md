# Runs behind the figures of release 0.1.0: components and operations

Each section was a part of a manual page. All were measured on release 0.1.0, or on a commit shortly before it.

## The local store

AMD EPYC guest, ext4, pinned to 4 cores of a heavily shared machine. Files were in the page cache, so times exclude
disk latency; reads are counted as read system calls, each of which would be a disk read on a cold page cache.

`go test ./internal/storage/blobstore/diskstore -run '^$' -bench 'Scale$' -benchtime 1x -v -timeout 0` fills a node with 16-byte fragments,
exits without closing it 60,000 records after a checkpoint, and restarts it three times for a million uniform reads each.

| Records | 34 million |
| --- | --- |
| Restart | 1.4 s |
| Peak resident memory, restart and reads | 398 to 474 MiB |
| Mean disk reads per fragment, index included | 1.98 to 1.99 |
| Time per read | 19 to 27 µs |
| Digests of all 108 groups, from memory | 17 to 37 µs |
| Index bytes per record | 88 |
| Fill: time, and peak resident memory with a 64 MiB block cache | 713 s, 285 MiB |

A restart costs about one index read per replayed record (65,000 at 34 million), so it depends on the tail and not on the library.
At the design's 6.5 fragments per second and node, a tail holds about 400.

`go test ./internal/storage/blobstore/diskstore -run '^$' -bench 'Read|Put|Open' -count 3`, with 100,000 fragments and 5,000 replicas:

| Operation | Index in memory | Index in Pebble |
| --- | --- | --- |
| Read a 550-byte fragment | 2.5 to 2.8 µs | 8.2 to 9.3 µs |
| Read an 8.3 kB replica | 5.6 to 6.9 µs | 11 to 17 µs |
| CPU per record of a 42-record `Put`, fsync included | 7.5 to 9.3 µs | 16 to 21 µs |
| CPU of a one-record `Put` | 180 to 226 µs | 224 to 243 µs |
| Open and close | 85 ms; empty: 0.4 ms | |

`TestColdNodeFootprint` stores one node's share of a cold 200 MB library on 30 nodes (12.2 MB of fragments) and drops its replicas.
Both directories then allocate 78 to 94 kB beyond the payload, index included: 1.82 bytes per uploaded byte, by extrapolation to the 30 nodes.

## Controllers

`coralreel dev up --set repair.delay=3s`: 30 idle nodes, regions 80 ms apart, on a 32-core AMD EPYC guest that other work shared.
Times are from polling the admin API after the `dev` or `cluster` command has returned. Single figures are single runs.
The times were measured with an election timeout of 1 to 2 s; the release has 1.5 to 3 s.

| Event | 3 controllers | 9 controllers |
| --- | --- | --- |
| `dev up --detach`, plus the wait until every controller accepts changes | 1.1 s | 1.6 s |
| An applied change is on every node | 0.2 to 0.4 s (3 runs); 0.8 s with the leader's link cut | 0.3 to 0.9 s (8 runs) |
| A killed node is marked down | 6.0 s | |
| A wiped leader is a voter again | 3.0 and 3.3 s | |
| A controller with an old disk is a voter again | | 4.0 s |
| `cluster recover --yes`, plus the wait until all vote | 1.0 + 2.5 s (3 wiped) | 3.6 + 10.8 s (6 wiped) |
| One controller: CPU, resident memory | 1.5 to 1.6% of a core (3 runs), 42 to 44 MiB | |

## Memory with stalled readers

Peak resident memory of the one node that takes every request, while readers stall at different offsets of
60 MB videos, half of them cold, and 200 uploads are in progress:

| Stalled readers | No cache | 256 MiB of cache | Live heap and stacks held for the stalled clients |
| --- | --- | --- | --- |
| 2,000 | 523 to 760 MiB | 751 to 993 MiB | 86 to 158 MiB |
| 8,000, on 12 videos | 799 to 876 MiB | 1,023 to 1,110 MiB | 172 to 266 MiB |

From `go test -tags external ./test/deploy -run Memory -v`, with `-readers 8000 -videos 12` for the second row; three runs and two.
Each upload has 1.5 MiB. The clients and all 12 processes shared 6 cores of a busy AMD EPYC guest, with the data on tmpfs. No upload failed.
In one run, 12% of the 2,000 reads got `503`. The test checks the kernel's high-water mark and the live memory against the bounds above, not a cgroup limit.

## Packaging

These were run once, on Debian 12 (amd64):

| Subject | How | Not covered |
| --- | --- | --- |
| Package and units | Ten hosts with systemd 252 and sshd: an emulated machine and nine `systemd-nspawn` containers in it. The commands of this page, a restart after `SIGKILL`, a purge, and the runbooks for a dead disk, replacing a dead machine, an upgrade, and rotating tokens and certificates | Mounted disks; HTTPS listeners; the functions `for_each_host`, `restart_process` and `reload_credentials` |
| The archive, and the other runbooks | On one machine. Scripts stood in for `ssh` and `systemctl`, and ran the units' command lines as the user `coralreel`. The partition was made in a local cluster | systemd |
| Dockerfile | Built with Buildah 1.28 on stand-ins for its base images: Debian with Go 1.26, and an empty image with user 65532. Podman ran it with the commands [above](../docs/deployment.md#containers), as a node of those ten hosts | **Docker itself, and the real base images** |

## The Go client

`go test -run '^$' -bench . ./client`: one request at a time, with the client and a mock `net/http`
server together on two cores of a shared AMD EPYC guest. Range of three runs:

| Operation | Result |
| --- | --- |
| Download 8.3 KB | 110 to 114 µs |
| Download 8.3 MB, verified | 0.9 to 1.2 GB/s |
| Upload 8.3 MB, hashed | 1.0 to 1.2 GB/s |

## The network simulator

| At a configured 80 ms | Median of three runs |
| --- | --- |
| Round trip of an idle connection | 81.2 ms |
| One connection | 1.6 GB/s |
| Eight connections | 8.9 GB/s |
| 600-byte messages over 2,000 connections | 490,000 a second |

Measured with `go test -run '^$' -bench . ./internal/tools/devcluster/netsim` on a shared 32-core AMD EPYC guest.
