# nginx sent uploads to a hung node of the other region

**Found by** an independent test of the proxies: with nginx's region down and one listed node of the other region paused, 3 of 30 uploads and requests for upload URLs got no answer.

**Cause.** After a failed check of its own region, these requests went straight to the unchecked upstream, which is the last resort of reads.

**Fix.** They check the other region first, as reads do. **Cost:** one more round trip between regions for each such request, while the region is down.

**Test.** `TestNginxChecksTheOtherRegionIfItsOwnIsDown`.
