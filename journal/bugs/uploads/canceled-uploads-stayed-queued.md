# Canceled uploads stayed in the send queues

**Found by** an independent stress test. 400 uploads that ended after 8 MB, on links of 200 Mbit/s, took a node to 2.8 GiB, and the next upload took 100 s.

**Cause.** A canceled upload, and a dropped target, returned their budget, but their calls kept the chunks in the queues. An acknowledged short video did the same for its remaining targets.

**Fix.** An upload tracks its calls, and cancels each once none of its targets needs it. The remaining calls of a short video count against 64 MiB, and are canceled if that is used up.
The same load now peaks at 112 MiB, and the next upload takes 0.3 s (one run).

**Cost.** Beyond that budget, repair writes the sixth replica.

**Test.** `TestCanceledUploadsLeaveSendQueues`.
