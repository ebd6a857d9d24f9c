# Growth and the Dead region runbook did not work as written

An independent test of membership added 12 heavier nodes per region to 4, with `--grow`. No cell formed, and 58% of the slots moved.

**Cause.** New cells also required more than 24 nodes per region in total, which the manual did not say.

**Fix.** With `--grow`, that condition is gone. The old nodes then stay a small cell of their own, and the new ones are no spares for it.

A test of the runbooks found that `rebuild-region` refuses `stripe.width` new nodes in a cluster of several cells. The refusal is right, because slots never leave their cell, so the runbook now asks for that many per cell.

**Test.** `TestGrowthOfSmallClusterFormsCell`.
