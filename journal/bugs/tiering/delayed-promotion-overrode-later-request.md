# A delayed `promote` overrode a later request

**Found by** an independent review of tiering. A cut link delayed a `promote` by 2 s. It then replaced a later, longer pin, or undid a later `demote`, in all three regions.

**Cause.** The coordinator took every higher version for a clock offset, and repeated its request above it.

**Fix.** A request [reserves its version](pin-versions.md) first, and never changes it. The repetition is gone.

**Cost.** A `promote` that a `demote` overtakes fails, and says so.

**Test.** `simulation.TestPromotionThatOneRegionDelaysKeepsLaterDemotion`.
