# A moving slot's duplicates hid missing fragments

An independent test of the operator's tools let a node return during its repair. `status --node` then permitted a stop that put 17 to 23 videos at risk.

The status added the counts of a slot's two holders, as if they had different videos. It now [compares records](status-by-records.md), which also has the cost, and gives both holders
to the durability rule.

Test: `TestHoldersOfMovingSlotMayHaveTheSameVideos`.
