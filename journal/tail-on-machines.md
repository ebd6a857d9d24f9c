# The tail on 42 machines

## Question

On one machine, a slow node is a process that a script stops. A real slow machine delays all 13 of its nodes and their network, at times that nobody chooses, and the client's estimate per host has never run on one.
**Do 390 nodes on 30 shared machines hold a hot p99 of 50 ms in every window, and a cold p99 of 200 ms, at 100,000 reads/s? What do the nodes' own choices gain there?**

One large machine cannot answer that, because its processes share one host and one kernel. Thirty servers of 4 cores are the fewest that give each region a stripe of width 9 and a spare machine, at the full size's load per machine.
Twelve generators of 4 cores send the load, as in the [earlier run](full-size-0.6.0.md#390-nodes-at-the-same-load-per-machine). Hosts differ from day to day, so two builds alternate on the same machines.
