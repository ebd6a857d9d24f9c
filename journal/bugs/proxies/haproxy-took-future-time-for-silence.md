# HAProxy took a time from another thread for a silence of 24 days

**Found by** a mutation of the configuration: with every rule against a route turned off, 8 of 100 reads still left theirs.

**Cause.** Each thread has a copy of the clock, which it updates once per poll. A thread could thus read a stored time that was ahead of its own.
The rules mask the difference to 31 bits, so -1 ms became 24 days. A new read then skipped a healthy node, and a slow one could be repeated.

**Fix.** Each comparison of an age has an upper bound of 11 days.

**Test.** `TestHAProxyTakesNoFutureTimeForSilence`.
