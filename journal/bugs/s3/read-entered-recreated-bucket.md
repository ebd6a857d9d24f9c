# A read could return a new bucket's data under the policy of a deleted one

**Found by** an independent review of the gateway's code. It was shown by a unit test, and not on real processes.

**Cause.** The authorization and the lookup each resolved the bucket's name. Only changes remembered the bucket's ID. A deletion, a creation and a write had to fall between the two steps, as in a paused gateway.

**Fix.** Every request, including a signed read, pins the ID that authorized it. `Index.GetBucket`, through which each read resolves a name, returns `ErrNoSuchBucket` for another ID.

**Cost.** A read allocates one small map and a few contexts. It needs no further query.

**Test.** `TestReadEndsWithTheBucketThatAuthorizedIt`.
