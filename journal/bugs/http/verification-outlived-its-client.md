# A verification continued after its client had left

**Found by** an independent review of the clients, by reading. With slow disks, each retry of a repeated `export` added one more full read of the video.

**Cause.** The gateway watched for a disconnect only during a video read or a request with a body. The loop over a local replica also ignored its context.

**Fix.** The gateway watches every `GET` and `HEAD`, and the loop checks its context before each range. A `DELETE` still completes without its client.

**Cost.** One context per such request. A holder still finishes the range or the one fragment that it has begun to read.

**Tests.** `gateway.TestVerificationEndsWhenItsClientLeaves`, `gateway.TestVerificationSurvivesAHalfClose` and `simulation.TestCanceledVerificationStopsReadingLocalReplica`.
