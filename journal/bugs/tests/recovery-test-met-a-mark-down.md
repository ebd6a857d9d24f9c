# Two tests assumed that a background task would not run

**Found by** the README's tests on two overloaded cores, and by `test/explore`. The product was right in both.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestClusterScenarios`, "failed recovery is repeated" | With a `repair.delay` of 1 s, the leader marked a starved node down. The nodes' reservation kept them from installing that map, so the recovery began from a later epoch than the test expected | The scenario, which needs no repair, has a delay of an hour. Its checks are unchanged |
| `TestRebuiltDatabaseFreesAFullStore`, seed 726250721 | Its only round of collection met the takeover's change of the markers, and failed, as it must | After exactly that error it runs the next round, as the gateway does |

**Cost.** None.
