# The memory test outlasted the timeout of its own uploads

**Found by** repeating `TestMemoryStaysBounded` on starved cores: 2 of 17 runs failed, and their message was lost.

**Cause.** The test was wrong. It left 200 uploads silent while it admitted 2,000 readers and measured the heap, and then required `201`. A node answers `408` after 30 s without progress, as the manual says.
Up to four copies on two cores passed 20 of 20 runs, in which that phase took at most 28 s. Beside 30 busy loops on one core it took 41 s, and five uploads got `408`.
That is the only failure that could be reproduced, so it is the likely cause of the first two. Busy loops started from another terminal had starved nothing, because the kernel's autogroups give each terminal an equal share.

**Fix.** Each stalled upload sends one byte every 10 s. The clients, their sizes and every limit are unchanged, and each upload must still be connected during the measurement.
Beside 30 to 60 busy loops, 4 of 4 runs then passed, with phases of 32 to 69 s.

**Cost.** None.

**Test.** `deploy.TestMemoryStaysBounded`.
