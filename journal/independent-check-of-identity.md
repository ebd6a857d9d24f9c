# An independent check of disk identity and joining

The author of this entry wrote neither [disk identity](disk-identity.md) nor [joining](joining.md). It read the code behind each promise of
`docs/membership.md` and `docs/guarantees.md`, and aimed a fault at each doubt. Each run had about 9 to 15 node processes and 3 controllers on one busy machine, at
stripe width 3. For outdated DNS, each process had its own hosts file. Each scenario ran once or twice per commit, on commits from `6f7fbe70` to `545c883e`,
and again on the fix, `2d360473`.

## Findings

| Fault | Result | On `2d360473` |
| --- | --- | --- |
| The capacity disk moves to a new machine, with `--replace`. The former machine restarts on its fast disk, behind one region's outdated entry | Both acknowledged. Faults within the budget then lost 10 of 30 uploads | No upload is acknowledged through the former machine, also without the flag |
| All controllers restart, and cannot resolve the nodes | All 9 nodes answered `503` after 30 s. Release 0.6.0 kept serving | All serve |
| A copy is killed during its first start | It kept its original's identity in 4 of 6 kills | 0 of 6 |
| A former process that never had a commit runs behind one controller's outdated entry | It superseded its committed replacement, which stayed at `503` | The replacement serves |
| Backups of different ages are restored, with one node down | 172 commits of identities in 30 s, until that node started | 9 in all |
| Six added nodes never start, and a region and a second controller are lost | `recover --accept-minority` refused | It recovers |
| Two to four replacements await their commits | The median small upload took 0.10 to 0.20 s, against 0.01 s with those nodes stopped. None failed | **Open:** 0.10 to 0.11 s |

By reading, `liveness.IsSampleSufficient` still counts unstarted nodes, so restarted controllers commit nothing while over two thirds of the nodes are silent.
Before a commit, a region that still resolves the former process reports `fault_budget_whole`, because the map still names those disks.

## What held

| Scenario | Result |
| --- | --- |
| A mix with 0.6.0 under uploads and deletes: replacements and additions with each release, a rollback, a finalization beside a replacement, restarts without controllers | 0 of 332 videos lost, and 0 of 152 deleted ones served |
| Deletes beside an uncommitted replacement and its running or paused former process, and then `recover` | No deleted video served, and the budget became whole |
| Joining nodes that are wiped, drained, removed or started late; `rebuild-region` beside unstarted nodes (before the fix only) | Healthy, with every video readable |
| An old copy of one node, with up to a region down (before the fix only) | One commit each |
| A recorded history on `79e9ba55`: 150 s of wipes, kills, pauses, cuts and membership changes, from 12 nodes | No violation in 1,891 acknowledged uploads, 1,075 deletes and 21,824 checked reads, except of the checker's outdated rule for `Cache-Control` |

Not run: several cells, widths above 3, block-level clones, full disks, skewed clocks, systemd and Kubernetes.

## Changed tests

The tests that `0a77af24` to `aa5dc75b` changed are as strict as before, and the deleted ones lost their subjects. Those of identity and joining had three gaps:

- Two conditions had lost their own test or guard, and have both again. An attempt to remove them with `go test -overlay` proved nothing,
  because the simulation restarts with its own overlay. Use `mutate`.
- The simulation restarted every superseded node, so no seed could fail on a wrong supersession. It now fails unless that node ran on a snapshot.
- `TestChangesMoveLittleAndEndBalanced` [is looser](changed-tests.md): a removal and an addition in one change move up to twice the necessary slots.
