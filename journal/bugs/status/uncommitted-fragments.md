# Fragments of uncommitted stripes hid missing ones

Independent tests of histories and of the operator's tools failed demotions on full disks, and then failed other disks. At `fault_budget_whole`, the budget destroyed 42 to 46 of 80 videos.

The status compared the count of a holder's fragments with that of the commit markers. Repair ranked and counted its queue in the same way.

The status now [compares records](status-by-records.md) where digests differ, which also has the cost. Repair takes a neighbor for complete only by an equal digest, counts its queue from
the listed records, and skips no round while its fragments differ from the commit markers.

Test: `TestUncommittedFragmentsHideNoLoss`, for failed demotions and for demotions in progress.
