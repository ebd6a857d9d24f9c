# Open: `demote` keeps failing while one holder has no space for a commit marker

**Found by** an independent test of tiering. About 22 of 90 demotions failed in each attempt, and the error named no node.

**Cause.** A forced release goes only to the holders with a marker, and the retry excuses a stalled holder, but not a full one.

**Fix.** None has been tried. Free space on that node.

**Tests.** `TestDemotionSucceedsBesideAFullHolder` is the expected failure.
