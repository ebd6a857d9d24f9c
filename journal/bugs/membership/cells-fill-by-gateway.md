# Cells filled unevenly if uploads entered at few nodes

**Found by** an independent test of placement. With all uploads at one of 78 nodes, two equal cells ended 85% and 41% full. Spread over all nodes, they ended at 65% and 61%.
No upload was refused, but `status` asked for more nodes early, and its share of new videos per cell was wrong. 0.3.0 behaves the same.

**Cause.** A gateway prefers its own cell, with a probability that assumes equal uploads at every node of its region.

| Option | Verdict, by reasoning |
| --- | --- |
| No preference | Every gateway would keep connections to every cell, or most uploads would pay a handshake and a slow start across regions |
| A stronger response to free space | An empty new cell would then get all uploads, which are the hot videos |
| The leader measures where uploads enter, and puts that into the map | **Chosen.** Evenly spread uploads keep their cell, and cause no new map |

With 4,000 uploads at one of 75 processes, the first 1,000 stayed in its cell, in 4 s. The others were divided 1,576 to 1,424, where the weights were 52 to 48.

**Test.** `TestUploadsThroughOneGatewayFillEveryCell`.
