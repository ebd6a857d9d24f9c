# The dashboard showed six misleading states

**Found by** an independent test in a browser. Four of the faults were in the server's texts, so `status` and `explain` had them too. No fix has a cost.

| Shown | Cause | Fix | Test |
| --- | --- | --- | --- |
| "Degraded" without a cause | A slot move has no finding, and nor has a missing record before a repair round finds it | The summary names the moves, or says that all nodes answer and repair is due | `TestDiagnose` |
| A dead region's first step did not say to start it | The step covered only a cut, which looks the same from outside | It covers both | `TestFaults/region` |
| An isolated node called a readable video "Unreadable" | The placement counted only the reachable records | It has the field `isolated`, and the verdict is "Unknown", as in the status | The same |
| A stale page kept its green disks | Only the node's badge depended on the age of the status | The disks' badges do too | `TestFaults/own_node` |
| Promote removed the keyboard focus | A `disabled` button loses it | Promote, Demote and Upload use `aria-disabled`, and ignore a second activation | `TestFaults/region` |
| `1.5e+03` and `2h0m0s` | `%.3g` and `Duration.String` | Plain decimals, and no zero units | `policy/explain_test.go` |

A finding of its own for slot moves was considered. It would add a value to a metric's label and a line to every healthy status during a growth, so the cause went into the summary instead.
