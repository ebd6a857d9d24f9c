# `remove-controller` left a minority of the controllers running

**Found by.** An independent test of membership.

**Symptom.** Two added controllers never started, and a running one was removed. The next restart of another ended the quorum.

**Cause.** The check counted etcd's voters, but a controller that restarts waits for a majority of those in the map. A move had the same fault.

**Fix.** The removal or the move of a voter needs a majority of the map's controllers too. That of a controller without a vote does not, because it is the way out after a recovery.

**Test.** `TestQuorumMustSurviveControllerChange`.
