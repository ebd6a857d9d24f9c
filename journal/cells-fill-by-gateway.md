# Open: cells fill unevenly if uploads enter at few nodes

**Found by** an independent test of placement. With all uploads at one of 78 nodes, two equal cells ended 85% and 41% full. Spread over all nodes, they ended at 65% and 61%.
No upload was refused, but `status` asked for more nodes early, and its share of new videos per cell was wrong. 0.3.0 behaves the same.

**Cause.** A gateway prefers its own cell, with a probability that assumes equal uploads at every node of its region.

**Not fixed, and no fix was tried.** Without the preference, every gateway would keep connections to every cell. Cells exist to bound those, and the effect on a large cluster cannot be measured on one machine.

**Test.** `TestUploadsThroughOneGatewayFillEveryCell`.
