# On a full link, a hedge admitted the views that their resolver had refused

**Found by** an independent review of the fix for slow resolvers, which had caused it.

**Symptom.** With 8 cold videos a second on links of 20 Mbit/s, 121 of 640 views stalled for 30 s, and the overload outlasted its load by 30 s.

**Cause.** A gateway repeated a refused first chunk on another resolver. That one served it from start shards, which need no link, and the rest of the view went back to the overloaded resolver, which may not refuse it.

**Fix.** After a refusal, the hedge asks for two chunks. So the second resolver checks its congestion, shows that its link delivers, and takes over the view.

Not hedging such a refusal was tried. With one node on a slow interface, 3 of 120 views through healthy nodes then got `503`.

**Cost.** Such a start waits for a round trip between regions.

**Test.** `simulation.TestRefusedStartIsNotAdmittedByStartShards`.
