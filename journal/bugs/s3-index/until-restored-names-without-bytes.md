# `rebuild --until` restored names without bytes, and failed for videos that it did not need

**Found by** an independent test of the S3 index's recovery. Ten restored objects answered `503` for ever, and copies of them got `200`. A damaged segment after the given time failed the command. The discarded segments then caused a checkpoint every 10 minutes.

**Cause.** The rebuild ignored the extents of its listing, read every header before it applied the time, and registered discarded segments as its own.

**Fix.** It checks each restored extent before it commits, ignores unreadable videos from after that time, and registers only what it replays. `fsck` deletes nothing while an extent is missing.

**Cost.** One more scan of the rows, and 8 bytes of memory for each extent. `--allow-missing-extents` is needed after a real loss.

**Tests.** `TestUntilPassesUnreadableLaterSegments`, and the conformance cases `UntilNeedsExtents` and `DiscardIsJournaled`.
