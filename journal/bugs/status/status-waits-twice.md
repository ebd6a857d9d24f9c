# The status waited twice for a paused node

An independent test of the operator's tools measured 5.2 s with the first endpoint paused, and 6.2 s with another node paused, where the manual says 3 s.

The command line tried its endpoints in sequence, for 5 s each. The node probed the links after it had the reports, so the probers waited for the paused node again.

Discovery now starts further endpoints after 100 ms, and the links are probed beside the reports. They are probed again only if one appears broken and the reports show a better sample.
The same test then measured 3.3 s for the first status, and at most 0.5 s for later ones.

Tests: `TestStatusWaitsOnceForPausedNode` and `TestDiscoveryDoesNotWaitForSilentEndpoint`.
