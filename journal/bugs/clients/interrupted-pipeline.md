# Ctrl-C on a pipeline stored a truncated video

**Found by** an independent test of the clients: 5 to 17% of interrupted `producer | coralreel upload -` stored a prefix and exited with 0.

**Cause.** The signal ends the producer, and that end of input raced with the delivery of the same signal to the command. The upload then had the 10 s of a file to finish.

**Fix.** The command waits 200 ms for an interrupt after the end of a stream, and an interrupt aborts a stream's upload at once.
The second rule alone leaves a race with an upload of a few milliseconds. A pipe does not tell why it ended, so a producer that crashes by itself stays invisible.

**Cost.** 200 ms per stream. A stream that is interrupted after its last byte may be stored without its ID being printed.

**Tests.** `TestInterruptJustAfterTheEndOfAStreamFailsIt` and `TestInterruptedStreamHasNoGracePeriod`.
