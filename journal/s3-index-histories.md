# One history for the S3 index

Independent tests of release 0.5.0 lost S3 names or bytes in about twenty ways, nearly all with exit code 0. Each came from a check that requests made and an operator's
command skipped, or from a replay that guessed. [The package's README](../internal/s3/index/README.md#recovery) has the five invariants that replace those checks. This entry has the options.

## Deciding between two takeovers

The manual had called this impossible, because the cluster has no compare-and-swap. But both contenders may fail, so it is enough that each announces itself before it looks for the other.

| Option | Result |
| --- | --- |
| Upload a claim, then list the cluster | A gateway has no admin token, and a listing of 3 billion videos takes hours |
| A delete that reports whether it was the first | It needs consensus among the video's holders, and a new protocol on every node |
| Delete a random half of a shared set, then confirm the other half | **Chosen.** A deletion is a bit that can only be set. Two different halves each contain a video of the other's complement, so at least one contender sees a deletion. With 24 videos, 1 in 2,704,156 pairs of halves is equal |

A copy of a database in the middle of a takeover has that takeover's half. It therefore completes the deletions, and then starts again with the new set.

## Knowing that a listing has the last segment

A listing is no snapshot, and a batch deleted its marker in parallel with its upload. A missing marker could mean a segment that was acknowledged, one in progress, or one that would never arrive.

| Option | Result |
| --- | --- |
| `rebuild` fences first, and lists afterwards | A rehearsal would stop production, and a cluster that has lost a region and two machines could not be rebuilt |
| Always list until two listings agree | It doubles the longest step, and a marker can still be missed by both |
| Delete the marker after the upload, and name the next marker in the segment | **Chosen.** A live marker proves that nothing was acknowledged, and a deleted one that a second listing has the segment. Each batch pays for the deletion and the confirmation after its upload |

## Choosing a branch

The highest epoch is wrong across clusters, because an epoch is a time. Following parents is not enough either: collection deletes old segments in any order, so a remnant of an
ancestor looks like a branch, and a real branch can lose its fork. Each segment therefore has a version vector over terms, and only the last segment of each writer is read.
A branch without changes, such as that of a standby site's `fsck` or of an `init` before an import, conflicts with nothing.

A takeover supersedes one batch beyond its last, which it has fenced. That is false for the source of an import, so a rebuild with `--until` supersedes only what it has listed.
One case remains: an import that is rebuilt without `--until`, against its own output, followed by a second import with exactly one more batch. An export's pause and resumption are two batches already.

Segments of release 0.5.0 have no lineage. They count as one term with a change in every batch, so a doubtful fork among them fails the rebuild instead of choosing.

## Not chosen

`rebuild --allow-missing-extents` keeps the rows without bytes instead of deleting them. Deleting them would be a change that the journal lacks until a writer has taken over.
