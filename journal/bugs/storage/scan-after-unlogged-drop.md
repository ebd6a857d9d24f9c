# One delete during a stall made the next start scan every index

**Found** by a review of the store.

**Symptom.** After a delete on a stalled or full volume, the next start compared all indexes before it served, however much later that was.

**Cause.** A drop that cannot be logged requests that scan, and only a scan ended the request.

**Fix.** Such a request now ends once every volume has a checkpoint with its unlogged drops.

**Test.** `TestStartScansIndexesOnlyWhileDropsAreUnlogged`.
