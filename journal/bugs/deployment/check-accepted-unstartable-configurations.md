# `--check` accepted configurations that could not start

An independent test of the operator's tools found seven, among them two listeners on one port, a malformed listen host, another cluster's map file and a missing data directory.

**Cause.** The check read only the settings, the credentials and the map.

**Fix.** It also resolves and compares the listen addresses, and reads the identities of the data directories. It still binds nothing, so it cannot find a port that another program uses.

**Cost.** A check before formatting needs `--initialize` or `--replace`, like the start that it predicts.

**Tests.** `TestCheckNodeListeners`, `TestCheckComparesVolumesWithMapFile` and `TestCheckRefusesWhatAStartWould`.
