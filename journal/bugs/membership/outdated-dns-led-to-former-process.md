# A region with an outdated DNS entry counted a former process (open)

**Found by** an independent test of membership. A node was replaced under its host name while its former machine ran, and only its own region still resolved the old address.
With another region down, the former process acknowledged 20 of 20 uploads. After the loss of the fault budget, 7 to 9 of those videos were on no member.

**Cause.** Each server decides by its own dial, and a process checked its address only for callers of another cell.

**Tried.** A round of pulls with `rpc.ErrSuperseded` from another region, and no answer from one, stopped every answer that counts toward a quorum. On processes, the former process then stored none of the uploads.
It did not help if another region has the outdated entry, because that region answers the pulls, and it covered no fragment or commit marker. The whole simulation has not finished a run with it, so it is not included.

**Tests.** `TestFormerProcessAcknowledgesNoWriteOfItsOutdatedRegion` and `TestFormerProcessAcknowledgesNoWriteOfAnotherOutdatedRegion` are the expected failures.
