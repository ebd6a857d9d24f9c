# The checks on eight cores

## Problem

`.ci/run` took 23 minutes on 32 cores, and now has 8 cores and 90 minutes. Two of its steps spent nearly all their time in the compiler and the linker.

- `mutate` built one executable for each of its 178 guards. A change to a package recompiles everything that imports it, so eight cores would have needed an estimated 35 minutes.
- Each of the 140 failed seeds was a `go test` command, and a simulation links itself twice, the second time with the overlay for exact replay.

## Options

| Option | Verdict |
| --- | --- |
| More mutants at once, or builds without optimization and debug information | Not run. They leave the cost linear in the number of guards |
| Check only the guards of changed files | Rejected: a change to a test or to another package can also make a guard's test pass without it |
| A closure with the mutated body at the start of the function | Rejected: a parameter named like its type hides that type from the closure's signature |
| **A copy of the function for each guard, and a dispatcher that reads an environment variable** | One build per test package. A guard in a constant still gets its own |

## Result

All guards take 6 minutes of CPU time, builds included, and each one's test still fails without it. That is one run, on a busy machine. `explore -replay` builds each package of the failed seeds once.

All checks then took 46 minutes on eight cores with a warm build cache, of which 20 were those without clusters of processes.

The first run on eight cores also had a download fail with an unexpected end of file, so the downloads are now retried. No test is.
