# One failed sample ended the scheduling monitor

**Found** by a review of the code. After a second without descriptors, shedding, pacing and coalescing stayed off until a restart.

**Cause.** `Run` returned its first error. A shortage in the middle of a sample also gave zeros, and so a false peak in the next one.

**Fix.** The monitor reports the error, and starts again a second later.

**Cost.** None.

**Tests.** `TestMonitorOutlastsDescriptorShortage`.
