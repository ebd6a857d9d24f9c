# A refused former process served deleted videos for 30 s

**Found by** a review of [fencing](../../fencing.md), and reproduced on 9 nodes. A node was replaced under its host name, while its former process kept running and still found itself at that name.
It served a video from its cache for 30 s after the delete.

**Cause.** Its peers announced deletions to the replacement, and refused its pulls. They still answered its pings, so it was not isolated, and only a pause, an isolation or a gap made a node behind.

**Fix.** A round of pulls that gets a refusal and no answer from another region makes the node behind. After 2 s each read needs a lookup, which the candidates refuse too, so it gets `503`.

**A twin.** Two former nodes of one machine admitted each other. If no peer remembered their replacements, that one admission prevented the fence for good. The sample of peers now omits the node's own machine.

**Cost.** A node that its sources refuse in an overload marks its responses stale until its next confirmation. A cache hit costs nothing more.

**Tests.** `TestRefusedProcessServesNoDeletedVideo`, and the case "former nodes of one machine without a replacement" of `TestFenceFollowsThePeersAnswers`.
