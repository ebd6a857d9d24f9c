# Three loosened tests are restored, and one is not

**Found by** an independent review of the tests' history.

| Test | Loosened | Restored, it showed |
| --- | --- | --- |
| `TestDedicatedPolicyCoalescesOnlyWhereThatIsHarmless` | `ebb354f`: from 15 to 334 of 1,000 samples | A node whose disk blocks its only thread went back to one thread in a third of its samples. Consecutive stalls now back off exponentially, and a single one still pauses for 1 s |
| `TestMemoryStaysBounded` | `024bb22`: from 700 MiB beyond the cache to over 900 | Without a cache the peak was 514 to 634 MiB in 9 runs, and 544 to 706 in 17 with `GOMAXPROCS=32`. A profile had 233 MiB of live heap, mostly budgeted buffers of rebuilds and uploads, and showed no leak. A lower `GOGC` would cost CPU and was not tried. The first limit came back as an expected race, until [a soft memory limit](../../admission.md#memory) met it |
| `TestLimitsRefuseClearly` | `024bb22`: a peak of 200 MiB was dropped when stalled uploads were added | No fault. That peak is checked before those uploads |
| `TestRotationUnderLoad` | `0690d4f`: only the public listener's renewed certificate was compared | No fault. It compares both, and `TestBothListenersReloadASuppliedCertificate` has the original setup |

**Cost.** Two stalls of the host in consecutive attempts pause coalescing for 4 s instead of 1 s. The CPU per read was not measured again.
