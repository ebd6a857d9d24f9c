# A second wait for a tombstone delayed a refusal beyond 5 s

**Found by** an independent repetition of `TestUploadThatNeedsStalledDiskIsRefusedInTime`: 15 of 956 runs took up to 5.1 s.

**Cause.** Since `503` needs a durable tombstone, a late refusal waited 250 ms for stalled disks twice.

**Fix.** The second wait lasts 125 ms once the deadline has passed. The unchanged test then passed 1,172 of 1,172 runs.

**Cost.** A late refusal whose tombstone needs longer is a `504`.
