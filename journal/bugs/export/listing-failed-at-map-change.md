# A listing failed when a slot moved

An independent test of request histories drained two of twelve healthy nodes. Up to 10 of 170 listings got `503`, which called running nodes unreachable.

**Cause.** Holders with a newer slot list refuse the call, and the page counted that as silence. The caller also ignored the epoch in a refusal.

**Fix.** A group that fails is listed again if a newer map has changed its slots, and a refusal's epoch counts as evidence of that map.

**Tests.** `TestListingRepeatsGroupUnderNewSlotList` and `TestListingFetchesMapAfterStaleRefusals`.
