# A drain never ended after its move was reversed

**Found by** an independent test of the operator's tools. Two drains left a region exactly `stripe.width` machines, one of them that of the first drained node.
A receiver then went down and returned. The first node kept three slots, and every later removal was refused. 0.3.0, which reverses no such move, ended the drain.

**Cause.** The check for spare machines looked only at the nodes to which slots are assigned. A draining node whose slots were all moving was skipped, although it gets a slot back if the receiver goes down.

**Fix.** The check also covers the draining previous holder of a slot.

**Cost.** Such a second drain or removal is refused until the first drain has ended, as it always was if both came in one command.

**Test.** `TestAcceptedDrainsEndAfterOutageOfReceiver`.
