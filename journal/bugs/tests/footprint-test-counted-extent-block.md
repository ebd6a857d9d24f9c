# The footprint test failed for a block of ext4's extent tree

**Found by** the fixer of test stability, who repeated `TestColdNodeFootprint` beside other writers of the disk: 33 of 120 runs measured 110,768 bytes instead of 106,672, against a limit of 110,000.

**Cause.** The test was wrong. The runs differed only in one block beyond the size of the segment. ext4 adds that block to a file of over four extents, and concurrent writers determine how many it gets.
The store's own files had grown to within one block of the limit.

**Fix.** The test subtracts that block if the segment has exactly one beyond its size. The limit is unchanged, and one more file of the store still exceeds it.

**Cost.** None.

**Test.** `TestColdNodeFootprint`.
