# Three S3 caveats without a safe default

[The manual](../docs/s3-index.md) has three warnings where a default would be safer. These designs come from reading the code. None is built or tested.

| Caveat | New format or protocol | Why it is not built |
| --- | --- | --- |
| A gateway on a rehearsal database makes the production database outdated | None | It changes the documented recovery procedure of release 0.6.0 |
| An export can fail unless collection is paused | A protocol, for a default. None for a wrapper command | The export has no channel to the index |
| Orphans stay until `fsck --delete-orphans` | None | It deletes data, and needs a permission that a gateway lacks |

## Activation of a rebuilt database

A rebuilt head already has the term `noTerm` until its first takeover, and any writer starts that takeover. So the state that an activation needs exists.

| Option | Result |
| --- | --- |
| A gateway or a command that writes refuses a head with `noTerm`. A new `activate` command takes over, and commits an empty batch | The safe default. But a script that runs `rebuild` and starts the gateways, as the manual of 0.6.0 says, would end in an outage |
| `rebuild` marks the head as inactive only if it finds a live writer | A new field, which a gateway of 0.6.0 ignores. An idle production index shows no writer, so it would miss that rehearsal |
| `rebuild --dry-run` rolls its transaction back | It leaves no database to start a gateway on, and changes no procedure. It is no default, and the result cannot be inspected |

Build the third first, and the first in a release that may change the procedure. In a full cluster a takeover succeeds only after collection
(`awaitsJournaledRebuild`), so `activate` must also collect. `TestSimulatedOperator` starts gateways on rehearsals, and should then require that production continues.

## An export that pauses collection

The pause is a write of the index. `coralreel export` calls only nodes, and its list token can change nothing.

| Option | Result |
| --- | --- |
| The export calls a new endpoint of a gateway | A new protocol, and an S3 address and credential for the export |
| The export renews a lease on the nodes, which collection reads | The only option without configuration. A new protocol, in which a list token could keep deleted bytes |
| `coralreel-s3 collection pause --while COMMAND` pauses, waits a minute, renews the pause while the command runs, and lets it expire | Only existing requests, but no default |

Build the third. The head has one end time, which each request overwrites, so the wrapper must never write an earlier one: that would end an operator's pause or another export's.
Without it no data is lost: the export fails, its error names the pause, and the directory keeps the names of the last complete export.

## Automatic collection of orphans

The package has a weekly timer, which is disabled because `fsck` lists the cluster with the admin token. A gateway has only the gateway token, which cannot list.

The design is a fourth maintenance task of the writer. It runs the existing check with the default age of 24 hours when the head's `OrphanCutoffMillis` is eight days old, so its schedule needs no new field.

- It needs a list token on the gateway, with which a compromised gateway could read every native video too. A listing of only the two S3 media types for the gateway token would avoid that, but is a new permission in the node's API.
- It must not run during a pause, or while `isUnchangedImport` holds. At a standby site the later videos of an export are orphans, and a later import cannot restore a deleted video.
- That condition ends with the first change, including `collection resume`. Today an operator must still run the command after that mistake, and with the task the deletion would follow by itself. So an imported index should need an explicit setting.
