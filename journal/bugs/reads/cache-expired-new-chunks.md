# The cache expired chunks that were seconds old

**Found by** CI: `TestViewCostsTheSameAtAnyPaceAndInSlices` failed in 3 of 100 runs.

**Symptom.** A view that paused moved 15.7 MB across regions instead of 12.9.

**Cause.** The cache dropped one of 60 hash partitions a minute, from a random one on, whatever the age of its chunks. The read-ahead of a paused view
waits in the cache. If the video's turn came during a pause, up to 12 MiB were rebuilt again. The test's pauses last 84 s, which fits the rate.
With the turn forced, the test failed in every run.

**Fix.** A rotation takes half an hour, and a chunk is dropped at its second visit. It so stays for 30 to 60 minutes, unless it is evicted.

**Cost.** One flag per entry, within its padding. A chunk that is read all the time still misses once an hour.

**Test.** `cache.TestChunkExpiresBetweenHalfOfMaxAgeAndMaxAge`. The simulation's test is unchanged.
