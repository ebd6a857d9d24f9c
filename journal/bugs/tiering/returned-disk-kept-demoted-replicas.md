# A disk that returned kept the replicas of demoted videos

**Found by** an independent test of random histories.

**Symptom.** A fast disk was absent during 60 demotions. After its return and a restart, its node kept their replicas for two half-lives.

**Cause.** A start repeated the stored demotions only for the replicas that were present then. The volume joined later, and its replicas were dated to that moment.

**Fix.** A start repeats every stored demotion, and the replicas of a returned volume are dated to the start of the process.

**Cost.** One map entry per stored demotion, as before the restart.

**Test.** `TestReturnedVolumeKeepsNoDemotedReplica`.
