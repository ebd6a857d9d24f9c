# Current copies, and restores over existing files

## Problem

Two defects of the [old-copy check](old-disks.md), both reproduced on release 0.2.0:

- Nine nodes were stopped, eight directories copied with `cp -a`, and those eight started. No video was readable, uploads were still acknowledged, and `status` said that none was at risk.
- `cp -a backup/. data` keeps the birth time of `IDENTITY`, so the node took an old backup for its own disks.

## A current copy

Eight current copies and eight old ones send the same messages, so no protocol can tell them apart. Only the operator knows.

| Option | Verdict |
| --- | --- |
| Trust a copy that no peer refutes | Serves a deleted video after a restore of two regions |
| A command that waives the silent nodes | Also overrides copies that peers know to be old, and wiped disks |
| A command that restores what the copies claimed | Chosen. A peer's higher sequence number still voids the claim |
| A flag at the node's start | Needs a restart of every node, and would stay in a service file |

`status` evaluates the nodes' own quorum function on the summaries that it already collects, so it needs no new message, and judges 0.2.0 nodes too.

A holder acknowledges a replica only while it serves the group. Refusing at once would fail uploads to a new group, whose holders all need one round to become ready, so it waits up to 2 s.

## A restore in place

| Evidence | Verdict |
| --- | --- |
| The change time of `IDENTITY` | `chown -R` and a hard-link backup change it, and `rsync` skips the unchanged file |
| A marker file that each start replaces | Misses a backup of the running node that is restored after its crash |
| The state file records its own birth time | Chosen. Every write replaces that file, so old content never matches the file that it lands in |

Release 0.2.0 ignores the field and drops it at its next write, so a rollback looks like no copy. For its files, a modification time before the birth time shows a copy, as do the birth times that it recorded.
Those are removed after the check. Left in place, they would make a later rollback report a copy that had long caught up.

A backup that is newer than the last write of the state file, written back in place, is still not recognized.
