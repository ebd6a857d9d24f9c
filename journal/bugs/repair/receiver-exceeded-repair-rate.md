# A receiver exceeded the repair rate

**Found by** a review of the limits that the journal records.

**Symptom.** A node that many peers handed off to, such as an added one, wrote up to the sum of their `repair.bytes_per_second`.

**Cause.** Only the sender's limiter was charged.

**Fix.** After each batch the sender also waits for the limiter of its slot's new holder, one burst per call. Delaying the write's own response was rejected, because that would use up the lease of the drop.

**Cost.** One call per batch. An added node fills at its own rate, which can be many times slower than before. Each sender's first batches arrive before their charge.

**Left as it is.** Promoted replicas that demotion hands off are charged only to their sender. Lost pinned replicas [share the limiter with repair](pinned-replicas-waited-behind-repair.md), in order of arrival: priority would let pins starve the repair of videos at risk.

**Test.** `TestHandoffKeepsRateLimitOfItsReceiver`.
