# A pause of 0.3 s made a demotion send a fragment across regions

**Found by** a chance failure of `TestCrossRegionTraffic` on starved cores: 0.0385 cross-region bytes per demoted byte, against a limit of 0.03. One fragment is 0.033.

**Cause.** An encoder sent nothing to a holder that had left a ping unanswered for 280 ms. The stripe was durable without it, so the replicas were released, and repair rebuilt the fragment with bytes of another region.
Traces with paused nodes showed this. Starved cores alone did not reproduce it in 98 runs.

**Fix.** The encoder omits only a holder that is down or stalled. Any other gets the grace period of every write.
With random pauses of up to 1.5 s, a third of which exceed that period, 6 of 24 rounds then exceeded the limit, against 12 of 24 before.

**Cost.** A hung holder delays an encoder's batches by that period, at least 1 s, until it counts as stalled.

**Test.** `simulation.TestDemotionStoresFragmentOnBrieflyUnresponsiveHolder`.
