# The peers' side of a read

**Problem.** With the [event loop](event-loop.md), the small mix cost 58 to 61 µs per read, against a target of 34. Misses and cold reads were 12% of its reads, and about 36% of its profile.
