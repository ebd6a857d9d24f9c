# A corrupt record header discards a node's pins (open)

**Found by** an independent check of clients' records. One inverted byte on each of a region's three candidates, and a joint restart, lost all 10 pins in 5 of 5 runs.

**Cause.** A corrupt header after the last checkpoint makes `Open` call `resetValues`, which clears the pins too, at every start until the next checkpoint.

No fix was tried, and there is no test yet. The reset could keep the pins.
