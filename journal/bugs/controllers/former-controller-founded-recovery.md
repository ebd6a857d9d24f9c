# A replaced controller's former process founded a recovery

**Found by** an independent test of the operator's tools. Two controllers were lost, and the third was replaced under its host name while its process still ran.
`cluster recover` made the former process the founder. The replacements of the other two then found no leader, until a second recovery. No video was lost.

**Cause.** A replacement calls only the other controllers, which were lost. So the nodes' connections still led to the former process, and nobody refused it.

**Fix.** The node that runs a recovery first dials every controller's address again. A controller that finds another process at its own address also ends its inbound connections, as a node does, so the heartbeats reach the replacement.

**Cost.** A recovery takes up to 4 s longer if a controller's address does not answer.

**Test.** `TestRecoveryIsFoundedByTheReplacementOfAController`.
