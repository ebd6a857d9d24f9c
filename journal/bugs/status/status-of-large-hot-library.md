# A large hot library made the status unknown

An independent review of the [status by records](status-by-records.md) found two regressions against 0.3.0, both above 50,000 hot videos.
One dead node and further uploads gave `UNKNOWN` instead of `DEGRADED`. After failed demotions, an idle cluster stayed `UNKNOWN` instead of `HEALTHY`.

One replica on a third candidate, or one uncommitted fragment, charged every hot video of its bucket to the inspection limit.

The status now first lists only the replicas outside the primaries, and the fragments, if those are fewer than the bucket's hot videos. It inspects those videos and subtracts them
from every digest, so equal remainders prove the others. Uninspected replicas outside the primaries no longer replace a proved `AT RISK`.
Ignoring the third candidates was rejected, because one may have a video's last replica.

The step costs up to four more rounds of digests, and has its own limit of 50,000 videos. Its test is `TestStatusInspectsOnlySurplusOfHotLibrary`.

Above both limits the verdict was still `UNKNOWN`, until [the holders shared the comparison](status-comparison-on-holders.md).
