# A refusal after a cut took up to 5.5 s

**Found by** repeating `TestUploadThatIsRefusedInCutIsNotListed` with simulated latencies drawn near their extremes. It has not been shown on real processes.

**Symptom.** If its region was cut off while only some targets had acknowledged the last chunks, a gateway refused the upload after 5.0 to 5.5 s instead of within 5 s.

**Cause.** The appends failed after 4.0 to 4.5 s. The check that precedes the ID then gave the candidates another whole second to reconnect.

**Fix.** That wait ends 4.5 s after the end of the body, like the wait for tombstones. An upload whose appends alone take over 5 s, as on a full link, keeps the whole second.

**Cost.** An upload is refused if its candidates reconnect only in the omitted part of that second.

**Tests.** `simulation.TestRefusalAfterLateAppendFailureIsTimely`.
