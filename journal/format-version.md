# One format version, raised by the operator

## Problem

Up to 0.4.0, each change of a format or a protocol brought its own fallback, so that any two releases since 0.2.0 could run together and roll back.
Fifty-six source files mentioned older releases, and eight known issues existed only because of them. Some formats were shaped by what an old release happens to do:
one file is named `checkpoint.tmp` because 0.3.0 deletes that name.

## Choice

The cluster map has one format version, as Pebble's databases do. A release runs beside its predecessor only, and uses nothing new until `coralreel cluster upgrade` raises the version.
The version is the byte that the map's encoding already had, so a map of version 1 keeps its bytes, and 0.4.0 cannot decode a later one.

Only writers are guarded. A replaced node starts from its bootstrap map, and a node with full disks may restart on an older map, so a reader can meet a new format under the old version.

## Keeping the old release out

| Option | Outcome |
| --- | --- |
| Rely on the map that 0.4.0 cannot decode | This was the first guess, and it is wrong. 0.4.0 logs "ignoring an unreadable cluster map", and starts from its bootstrap map. By then it has also opened, and possibly repaired, its volumes |
| Also refuse its connections | Not enough. A node that was rolled back between the check and the raise has synchronized already. Refused by everyone, it is an isolated node, which serves its records and learns of no deletion |
| Mark the disks and refuse connections in one step | If one member is rolled back before it is marked, the others refuse it, with the same result |
| Mark every disk, then raise the map, and refuse connections only by the map | Chosen. A rollback before the mark fails the command, and one after it fails the start. A partly marked cluster is an ordinary mixed one |

The price is that a command which fails between its check and its commit has already ended the rollback of some members. It therefore checks the members and the controllers' quorum first.
One case remains: a node that gets empty or restored disks and the old release in the second between its mark and the arrival of the raised map at its peers. It is then isolated, and `status` shows it as unreachable.

| Location of a volume's mark | Outcome |
| --- | --- |
| A value in `STATE` that 0.4.0 rejects | It is read after the log has been recovered, and is cleared by `--replace` and by a lost volume |
| A new `IDENTITY`, by rename | Its birth time reveals restores, and its sticky bit marks erasures. Both would need to be carried over, while the volume serves |
| `IDENTITY`, overwritten in place | Chosen. Every release reads its `format_version` before any other file. A torn write would lose the volume's secret, so a backup exists until the fsync |

TLS negotiates the version through ALPN. A connection of the newest version costs one comparison per message. An older one reads the map for each message, so it ends with the first message after the raise.

## Recovery

A recovery starts from the newest reachable map, which may precede a raise that one unreachable node has installed. That node could accept the lower version, but it may have used the new formats.
It rejects such maps instead, and its heartbeat carries its version. That proves that every member was marked, so the leader repeats the raise.

## What left with the old releases

Verified and presumed slots had their own stored list, two quorum rules and four outcomes of a comparison. A repair that 0.3.0 may have left unfinished now loads as a loss.
Loading it only as `LacksVideos` would not do: the previous holder of a moving slot has no slot state, and a failed volume would count as rebuilt.

Four known issues ended, because they needed a process older than 0.4.0 beside a newer one: [a listing that omits videos](bugs/upgrades/stopped-upgrade-blocks-listing.md), [an unknown status](bugs/status/status-omitted-videos-of-stopped-holder.md),
[a rollback with a failed disk](bugs/upgrades/rollback-with-failed-disk.md) and [a slow upload](bugs/uploads/uploads-failed-although-storable.md). A fifth, [an absent node among unverified ones](bugs/upgrades/death-during-upgrade-left-status-unknown.md), became an upgrade step.

`CanCompareGroups` looked like a pure compatibility flag, and removing its test broke three simulation tests: the second attempt of a status passed no reports, to select no delegate.

Pins last at most 30 days, so a stored fixture cannot show that they survive. The test of old data builds each release, and lets it write.
