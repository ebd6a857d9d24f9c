# A node that was short of memory refused views in progress

**Found by** an independent stress test with 16,000 paused players.

**Symptom.** Later slices of a view got `503`, so a slicing cache had to truncate its response.

**Cause.** The gateway tested for the shortage before it looked at the request's range, or at `Continues-View`.

**Fix.** A shortage refuses only the start of a view, by the rule that the fetches use, which is now `admission.IsViewStart`.

**Cost.** Later slices take memory during a shortage, within the budgets of fetches and connections.

The starts of hot views have [their own fix](shortage-refused-hot-views.md).

**Test.** `gateway.TestMemoryShortageRefusesOnlyUploadsAndUncachedStarts`. Its predecessor required the refusal of a later range. That request is now a seek to the end of a longer video, which is a start.
