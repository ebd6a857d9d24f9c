# Upload weights that follow free space

## Problem

Groups had two weights: 200 for those of the latest growth, and 100 for the rest. After 10% growth the old cells so kept 83% of the uploads, however full they were.

## Options

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Gateways learn of full groups from refusals | Acts only once a cell is full, and each of 2,400 gateways learns alone. Uploads do redraw, as the last resort |
| Weight each cell by its total free space | Misses full nodes beside empty ones in one cell |
| Weight each group by the free bytes per slot of its fullest holder | Chosen. The map already has the field, so nodes of release 0.2.0 follow it |

Heartbeats carry the free bytes, and the leader collects them every 5 s. Every node fsyncs every map, so the weights change only if 5% of the uploads would move, or one weight by more than a factor of 2.

Scaling to the emptiest group has a flaw. In a cell of 30 nodes, two full nodes leave about one group of 120 untouched, which would get half of all new videos, and so of the hot reads.
The twelve emptiest groups therefore share the top weight, unless they are nearly full themselves.

## Results

| Case | Result |
| --- | --- |
| Ten cells and one empty one, with the old ones 0%, 80%, 95% and 100% full (unit test) | The empty cell gets 9%, 33%, 67% and 91% of the uploads |
| 9 local nodes filled until uploads failed for 15 s, then 36 added (one run) | 0 of 108 uploads failed. The leader changed the weights 4 times |

The second row includes the redraw of uploads and the slot moves. The weights' own share of that gain was not measured.
