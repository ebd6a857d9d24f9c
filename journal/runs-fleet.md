# The brief's load on 400 cores, and on 2,400 nodes

## Questions

One machine sends at most about 150,000 reads/s, and holds at most 900 nodes. The [run on 30 machines](hot-tail-on-machines.md) had one cell and no fault. These questions remain:

1. **Do 396 server cores hold the limits at 600,000 reads/s plus a viral 200,000,** while one machine is killed, one paused and one slowed? In particular, does the rule that avoids slow resolvers, which was only simulated, bring cold p99 under 200 ms?
2. **Do two regions hold them while the third is lost during demotion, and does every acknowledged video read back?** The cluster of question 1 answers this too.
3. **What does a read cost on 2,400 nodes at 600,000 reads/s, and how long does `status` take there?**

The load fixes the size of the first cluster. Each machine's tunnel has one thread, which was up to 66% busy at 4,400 reads/s, so the 396 cores are 198 machines with 2 each.
The load needs 75 generators with 4 cores, as before.
