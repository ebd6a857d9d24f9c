# An upload's recovery as one state machine

**Problem.** Callbacks and three timers changed six slot sets and a second structure for the seal. The chunks and the seal each had a rule for a late target,
and a change of the group replaced the second structure while its calls were running. Only the simulation could test the combinations.

| Option | Judgment |
| --- | --- |
| A session that the targets own, which any gateway can continue | More fsyncs, and S3 multipart uploads already resume. Not built |
| A goroutine per upload that reads events from a channel | The request's goroutine blocks on the body, so this adds a hand-off per reply. Not built |
| **A state machine under a mutex, whose caller performs its actions** | Chosen. It has one timer, and no goroutine after the acknowledgement |

`selectSlots` now decides both which late target a chunk does without, and which candidate replaces it.
The restart in another group and its read-back stay, because without a session nothing else moves an upload out of a full group. So the package is not smaller.

## Faults that it ended

| Symptom | Cause | Fix | Test in `simulation` |
| --- | --- | --- | --- |
| A slow upload got `503`, "the holder has released its replica" | A demotion overtook it, and late targets refuse a committed video | The gateway inspects that holder, and counts its commit marker. The refusal alone checks no version, and may be about another node's marker | `TestUploadSucceedsIfDemotionOvertakesIt` |
| On slow disks, a drain made an upload five times as slow | A new version of the group discarded the running seals, and had every candidate fetch the video | The seals continue, and their holders then only confirm. A seal that has not started uses the new version | `TestDrainDuringSlowSealRepeatsNoWrite` |
| The replacements of an abandoned upload went on copying | Nothing canceled their calls | They end with the call. Those of repair do not, because a copy that outlasts its call's timeout would then never finish | `TestAbandonedUploadCancelsItsReplacements` |
| [A late failure](bugs/uploads/late-refusal-in-repeated-stall.md) | | | |

**What went wrong.** The first version kept the chunks of a target whose disk was full after the acknowledgement, and renewed their lease forever.
The machine's property test found that after 262 cases.
