# A low `GOMEMLIMIT` did not keep a node within its container

**Found by** an independent stress test that followed the manual for a container of 768 MiB.

**Symptom.** With `GOMEMLIMIT=384MiB`, a node reached 869 MiB resident, and refused nothing.

**Cause.** The variable could only raise the threshold of the refusals from 1,280 MiB. A lower value made the collector run more often, which frees no live buffer.

**Fix.** Below 1,792 MiB the threshold keeps its proportion, five sevenths. It is at least 128 MiB, so that an idle node has no shortage.

**Cost.** A node with a low limit refuses uploads and uncached views sooner. This is still feedback: hits, later slices and the fragments of large videos have only their own budgets.

**Test.** `admission.TestLowOperatorLimitLowersTheAllowance`.
