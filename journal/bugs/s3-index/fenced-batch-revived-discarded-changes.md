# A fenced batch revived the changes that `rebuild --until` had discarded

**Found by** seed 213 of `TestSimulatedOperator`. It was not shown on real processes, because the window is one batch.

**Symptom.** A gateway of the former database, which nobody had stopped, uploaded a segment after `rebuild --until`, and was fenced by the takeover before it could acknowledge it.
A later plain rebuild took that segment for the journal's end, and restored every discarded change. If the new database had had a change, it refused with two branches.

**Cause.** A rebuild supersedes one batch beyond the journal's end, for this case. With `--until` it did not, because that option also followed imports, whose source really continues with that batch.

**Fix.** Imports now have `--manifest`, so `--until` discards the next batch too. A branch of journal version 2 is exempt, because an export of release 0.5.0 needs `--until`.

**Not chosen.** The store cannot tell the two cases apart: an imported segment and a late one have the same content, and their markers the same state.

**Cost.** If an export of this release is restored with `--until` nevertheless, and the next export has exactly one more batch, that rebuild needs `--keep-branch`, and `fsck` does not report the batch.
`TestSecondImportRestoresTheNewerNames` had that workload. It keeps it with `--manifest`, and has a second batch with `--until`. `TestCheckReportsOneImportedBatchAfterUntil` is the expected failure.

**Tests.** `TestUntilAlsoDiscardsTheBatchThatItsTakeoverFences`, and the seed.
