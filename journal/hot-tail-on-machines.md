# Where the slowest hot reads spend their time on separate machines

## Question

On 180 machines, hot p99 was 56 ms while the servers were half idle, and the cause was [not isolated](runs-machines.md). On one machine it is 7 to 8 ms.
**Is the time of the slowest 1% spent in the node, in the generator, or between them?** One machine cannot answer that, because it has no network,
and its nodes never wait for a host. The answer decides whether the node needs a change before a run at the brief's size.

The target is 600,000 reads/s and a viral 200,000 on 400 cores. The smallest fleet with that load per core and a whole cell has 30 machines with 2 cores, at 90,000 and 30,000 reads/s.
