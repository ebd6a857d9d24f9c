# "Hottest videos" showed the policy's average

At the default half-life of 2 h, the dashboard ranked idle videos above a viral one, and showed 500 reads a second as 4 to 34 views a second. It used the policy's prediction, whose shortest scale is one half-life.
Tests and demos use half-lives of seconds, at which the two rates agree.

| Option | Cost |
| --- | --- |
| Count at the gateways | Work on the read path, and every node's list would have to be merged |
| A fourth scale in each heat entry | It fills the entry's padding, but the policy's table measures time in half-lives, is reset by `demote`, and can refuse a new video |
| A second, small table with a half-life of 5 s | Chosen. It reuses `heat.Table`, is not saved, and takes at most about 2 MiB |

The primaries feed it from the reports that they already get, so a read does nothing more. An entry of a report costs a further 150 ns (`BenchmarkRateMeter`, on an overloaded machine).
Test: `TestHottestVideosShowCurrentRateAtDefaultHalfLife`.
