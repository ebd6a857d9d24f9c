# Telling an absent video from a slow one

**Problem.** A valid ID that no holder has, as during an import, waited 4 s. Its error and `status` then blamed an overload.
Each of up to four resolvers asked the six remote candidates one after another, then the fragments' holders, then the candidates again, until the start timeout.

| Option | Outcome |
| --- | --- |
| Answer `404` | Holders that lack a video do not prove that it was never acknowledged |
| The resolver reports absence | It needs a new status, which old resolvers lack, and comes after 13 round trips |
| Inspect all candidates before the search | Every video that only another region has would start a round trip later |
| Inspect them beside the search, after two round trips | Chosen. An ordinary read sends no further message |

The video is absent if no reachable holder has a record, and the unreachable candidates are within the fault budget. A slow or failing holder gives no verdict.

**Wrong guess.** The first version asked only the current candidates, because a wrong verdict seemed only to end the retries early. But it also cancels the running search.
So it failed every read of a video that only slow previous holders of moving slots had, and of a stripe whose 18 fragments had outlived all nine candidates.
The check now asks previous holders too, and then, in one more round trip, the holders that are no candidates.

**Result.** In the simulation such a read fails within 0.5 s instead of after 4 s, also without a region plus two machines.

**Tests.** `TestAbsentVideoFailsQuicklyAsMissing`, `TestVideoOnSlowHoldersIsNotAbsent`, `TestVideoOnPreviousHoldersIsNotAbsent` and `TestVideoWithoutCandidateRecordsIsNotAbsent`.
