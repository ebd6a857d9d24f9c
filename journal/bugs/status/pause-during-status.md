# A node that paused during a status delayed it by more than 3 s

**Found by** a review of the status, which paused a holder 50 to 200 ms into a collection under uploads. The status took up to 6.9 s.

**Cause.** The comparison of records fails once the holder is declared down, after 3 s. The second attempt starts again from the summaries, and repeats
the 2.3 s of inspections that tell an upload in progress from damage. The simulation shows delays of 6 to 9 s, with right counts.

**Rejected.** Without the second attempt, the group would be unassessed. To continue the first one without the holder, every estimate and subtraction
that relied on its records would have to be revised. That was not built for a few seconds of delay.

**Tried and undone.** The answering node pinged the compared holders, so that it did not wait for a silent one a second time, and a holder that went down between inspections kept its last answer.
The simulated delay fell to 3.5 s, or to 5.4 s if the paused node ran the comparison. On 9 real nodes under uploads nothing was gained: seven statuses took 4.0 to 6.5 s, against 3.9 to 6.6 s.
A later run said `HEALTHY` 4.8 s into a pause, and once took 9.4 s. There, uploads during the pause had skipped running primaries, and the confirmation of that real damage took the time.

**Fixed in part.** A video that lacks the record of a silent holder, and is not at risk, is no longer inspected again, because it stays degraded whatever is written. That saves 2.3 s where the paused node is its primary.
The cost is that an upload in progress may then make its holders unsafe to stop for one status.

**Fix.** The second attempt starts as soon as a compared holder is unresponsive, without that holder, and runs while the first one waits for it.
It is canceled if the holder answers again, and its result counts only for a group whose first attempt has failed, once that holder has failed a ping.
On 9 real nodes under uploads, with a pause 140 to 210 ms into the collection, 11 statuses took 3.2 to 3.8 s, against 3.6 to 6.5 s before. None reported a video at risk or an unassessed group.

**Cost.** While a holder is unresponsive, the answering node compares that holder's groups too, within its own limits.

**Tests.** `TestPauseOfTheComparingHolderDelaysStatusByDownTimeout`, `TestPauseDuringStatusDelaysItByDownTimeout`, `TestStatusDoesNotReinspectVideoThatPausedHolderDegrades`.
