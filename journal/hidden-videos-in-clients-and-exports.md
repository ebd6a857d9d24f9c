# Hidden videos in the client, the listings and the exports

[The register](blocking.md) decides whether a video is hidden. This entry has the decisions of the programs around it. Options without numbers were compared on paper.

## The precondition

The attempt that can undo a later request is the one that the client has abandoned. So the *first* attempt already needs a precondition.

| Option | Result |
| --- | --- |
| Read the state before every change | A second round trip between regions for every delete, also in a cluster without a retention |
| Ask the cluster once whether it has a retention | The setting changes without a restart, and differs between nodes meanwhile |
| **A block and a delete assume `"state-0"`, and repeat with the tag of a `412`. An unblock and a restore read first** | Chosen. A delete stays one request. A video that was restored before costs a second one, and an audit line for the refusal |

A node of release 0.6.0 refuses the tag, and returns none. The client then repeats the delete without it, which is safe because that cluster has no restore.
`TestAbandonedAttemptUndoesNoLaterCall` delivers every abandoned attempt after each call, in all 256 sequences of four calls.

## The listing

A candidate can have a video's record without its replica, so each one returns its records beside its videos, and either full list ends the page.
A listing of hidden videos reads only the records, so its cost does not grow with the library.

Release 0.6.0 ignores `state=blocked`, and lists every video. An export would have recorded all of them as blocked. So a filtered page has `states`, and the client takes a page without it for an empty list.
A path of its own would not do: that release answers a list token there with `401`.

**A bug on the way.** The records were appended to `ListVideosResponse`, whose last field of release 0.6.0 had been deleted from the struct. They took its position, and listings failed in a mixed cluster.
Only `TestRollingUpgradeAndRollback` found it. Compare a message with the previous release's before you append to it.

## A retained video in an export

| Option | Result |
| --- | --- |
| Record a tombstone | An import purges the video, also after its restore |
| Leave its file as it is | An import publishes a deleted video |
| Move its file to `deleted/` | The next export after a mistaken delete removes the backup, and a failed run invalidates the manifest's counts |
| **Keep the file, and mark it in `retained/`** | Chosen. An import skips it, and the next export removes the marker after a restore or a purge |

A read's `410` does not tell a retention from a tombstone, so the export confirms each one with a quorum.
An export gets format version 3 only with its first marker or block, which release 0.6.0 would ignore. Without one, that release still imports it.

## An import that restores nothing

It fails if it stores no video and skips a deleted one, also when most of the library is present. That is the case of a backup that is imported to undo a mistaken delete.
The cost: repeating a successful import fails too, if the cluster has deleted one of its videos since.

## Measured

One run on a busy machine of 8 cores, with 9 local nodes, 80 ms between regions and 10,000 videos of 300 bytes. It only shows the order of magnitude.

| Command | Time |
| --- | --- |
| `delete -j 256 -` with a retention, one request per video | 52 s |
| `restore -`, 20 requests | 4.1 s |
