# A full heat table ignored views in slices

**Found by** an independent check of clients' records. After 266,000 one-time reads, 12 views in slices of 1 MiB counted as 0, and promoted none of 3 videos.

**Cause.** A full table admitted a video only if its first report was as hot as a sampled entry. A report holds one second of reads, which is a part of a view, so each was discarded.

**Fix.** A first report competes as at least one view. No entry with more than one view is evicted for it.

**Cost.** Prefetches now also replace entries of one view, so a full table forgets those sooner. The figures of `coralreel simulate --seed 1` are unchanged, but its library may not fill the table.

**Open.** A table in which every entry has more than one view, as after two scans, admits no video with fewer views per report, until the entries decay or expire within 16 half-lives.
A higher limit would let one-time reads evict watched videos. A separate table for new entries would avoid that, and was not built.

**Tests.** `heat.TestFullTableCountsViewsInSlices`. `heat.TestTableFullOfRepeatedViewsCountsNewVideo` is the expected failure.
