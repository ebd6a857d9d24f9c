# A slow `init` deleted the `names.key` of another one

**Found by** an independent test of the gateway. An `init` was suspended in its listing, and a second one created the index with the files that the first had generated.
The first then found a journal, and deleted `names.key` and `root.secret`. The gateway kept acknowledging writes, none of which could be read after its next stop.

**Cause.** `init` generated the files first, and deleted them if the index turned out to have other secrets.

**Fix.** It checks the database and the cluster first, and deletes nothing. The slower of two commands now says that the database has an index, so `--if-absent` accepts that.

**Cost.** The `init` that generates the files lists the cluster once more. If two with different directories run at the same time, the one that fails keeps its files, which no gateway accepts for that index.

**Test.** `TestRefusedInitLeavesOnlyTheSecretsOfAConcurrentInit`.
