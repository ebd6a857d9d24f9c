# A viral video whose start was cached queued behind cold reads

**Found by** an independent review of the read path.

**Symptom.** Beside 300 cold readers on full links, about half of the views of a viral video took over 5 s, if they came in ranges of 1 MiB and the first was cached.

**Cause.** A candidate counted only the starts of views, and a cached start never reaches it. So the video did not count as popular.

**Fix.** It also counts consecutive fetches of the same later range, against the same threshold. One view, or a few in step, never repeat a range that often.

**Cost.** 24 bytes for each recently read cold video.

**Test.** `simulation.TestRepeatedLaterSliceMakesAVideoPopular`.
