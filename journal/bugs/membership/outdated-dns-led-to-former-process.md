# A region with an outdated DNS entry counted a former process

**Found by** an independent test of membership. A node was replaced under its host name while its former machine ran, and only its own region still resolved the old address.
With another region down, the former process acknowledged 20 of 20 uploads. After the loss of the fault budget, 7 to 9 of those videos were on no member.

**Cause.** Each server decides by its own dial, and a process checked its address only for callers of another cell.

**Fix.** A round of pulls in which another region has found another process at the address, and none answers, stops every answer that counts toward a quorum. That ends once another region answers a pull.
A plain refusal, which a firewall or an overload can cause, does not.

**Cost.** One atomic load per such request. A replacement counts as failed while only its own region finds it.

**Test.** `TestFormerProcessAcknowledgesNoWriteOfItsOutdatedRegion`.

## Later

The rule did not apply if another region had the outdated entry, needed a running region that had found the replacement, and covered no fragment or commit marker.
[The identity of the disks](../../disk-identity.md) closed all three. `TestFormerProcessCountsTowardNoQuorum` has replaced the expected failure.
