# A refused change was reported with an unknown outcome

**Found by** an independent test of the operator's tools. If the controllers did not find a node at its address, a change through that node failed with
"did not answer, so the outcome is unknown", although a controller had answered with a refusal. A request with `"apply": true` also waited 20 s first.

**Cause.** The node treated every error of the call as a lost answer.

**Fix.** The transport refuses or fences a call before its handler runs. For those errors the node says at once that nothing has changed, and advises another node.
The status stays `503`, and the finalization of an upgrade takes the same path. Every other error still means an unknown outcome.

**Cost.** None.

**Test.** `TestOnlyAnUnansweredChangeHasAnUnknownOutcome`.
