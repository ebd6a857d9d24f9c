# Open: a node that starts during the restore of a segment keeps deleted bytes in it

**Found by** an independent test of the storage fixes. Up to 28 of 40 deleted videos stayed in the file, while `explain` called them erased. None was served.

**Cause.** A start opens a copied volume at once, and later looks only for new file names, not for files that have grown.

**Fix.** None has been tried. The runbook says to let a restore end first.

**Tests.** `TestSegmentThatIsRestoredAcrossTheStartIsErased` is the expected failure.
