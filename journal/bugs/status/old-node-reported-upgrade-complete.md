# A node of the old release said that every member ran the new one

**Found by** an independent test of a mixed cluster. It did so with one of nine nodes upgraded.

**Cause.** It compared the members with its own format version.

**Fix.** It compares them with the highest version of any node, which costs nothing. Release 0.5.0 cannot be changed, so the upgrade steps say to ask an upgraded node.

**Tests.** The case "a node of a later release than the reporter's" of `TestDiagnose`.
