# The main job at full size, with slow machines avoided

## Questions

No run [on 42 machines](tail-on-machines.md) counted, because the generators' hosts withheld too much. One machine has no tunnel and no host of its own, so it answers none of these:

1. **At which load per machine, and with how many cores, does a bare server hold a p99 well under 50 ms, and does a generator keep its steal time under 15%?** That sizes the large run.
   Thirty servers are the fewest with a stripe of width 9 and a spare machine. Twelve generators, half with 4 cores and half with 8, compare the two sizes.
2. **Does a shorter wait for a batch of rebuilds cut the cold tail on machines,** where each further message costs the tunnel? The same small cluster answers this.
3. **Do 2,400 nodes hold the limits at 600,000 reads/s:** with a machine killed and another paused; steered, with a viral video; and with a region cut off? Only the full size has 50 cells, and 800 nodes for a client to choose from.
