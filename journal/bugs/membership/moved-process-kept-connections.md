# A moved process kept answering at its former address

**Symptom.** A node was paused, moved with `set-address`, and started at the new address with `--replace`. Then the old process resumed.
It acknowledged the replicas of 45 later uploads, and had 6.0 MB where its replacement had 2.1 MB. `status` asked it too, and said `HEALTHY`.
After `move-controller`, the old controller likewise kept its vote, the new one could not join, and `cluster show` named no problem.

**Cause.** The transport resolved an address only to dial it. It keeps a timed-out connection for a fast recovery, and that one answered again before any dial reached the new address.

**Fix.** Each new map closes the connections whose peer has another address in it. A dial that the change overtakes is discarded.

**Limit.** The old process still has a valid certificate, and could call the others until [they refused it](former-process-kept-its-standing.md).

**Tests.** `TestMovedPeerIsNotCalledAtItsFormerAddress`, `TestMoveDuringHandshakeDiscardsTheConnection`.
