# Runs behind the figures of release 0.1.0: the heat policy

All but the last table are simulations on synthetic traces. [Tiering](../docs/tiering.md#simulator) defines the policies and the workloads.

## Workloads and prices

The next two tables use `--seed 1 --reads 15000000` (`dense`: 60 million, `sparse`: 3 million).
Bold marks a rebuild share above W-TinyLFU's, or a storage ratio above 1.85.

| Workload | `coralreel` | `age` | `lru` | `tinylfu` | `tinylfu_sized` | Cost / oracle | Storage ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `standard` | 10.45% | 85.6% | 15.47% | 10.80% | 10.28% | 1.12 | 1.848 |
| `dense` | 8.95% | 78.4% | 13.52% | 9.05% | 8.62% | 1.10 | 1.848 |
| `flat` | 42.37% | 85.0% | 58.16% | 44.15% | 42.52% | 1.05 | 1.849 |
| `fast-decay` | 8.00% | 67.0% | 11.73% | 8.31% | 7.98% | 1.14 | 1.848 |
| `slow-decay` | 12.98% | 96.3% | 19.31% | 13.39% | 12.70% | 1.11 | 1.849 |
| `crawled` | 18.90% | 86.9% | 26.91% | 19.34% | 18.85% | 1.06 | 1.848 |
| `volatile` | **8.16%** | 90.7% | 11.59% | 8.02% | 7.71% | 1.21 | **1.852** |
| `sparse` | **12.75%** | 84.1% | 15.38% | 11.95% | 11.72% | 1.27 | 1.848 |

The caches fill their whole budget, and `coralreel` 5.5%. Held to 5.5% as well on `standard`, `tinylfu` has 11.46% and `tinylfu_sized` 10.92%.
In these smaller libraries the peak of `coralreel` reaches 6.4%. At budgets of 1.5%, 3% and 24% it has 8%, 1% and 4% more rebuilds than `tinylfu`.

| Price | Rebuild share, times 3 | Divided by 3 | Cost / oracle, times 3 | Divided by 3 |
| --- | --- | --- | --- | --- |
| Fast tier | 10.45% | 10.50% | 1.12 | 1.13 |
| Capacity tier | 10.50% | 10.45% | 1.13 | 1.12 |
| Between regions | 10.74% | 10.33% | 1.12 | 1.13 |
| Slow-read penalty | 10.34% | 10.73% | 1.13 | 1.11 |

The storage ratio stays between 1.846 and 1.849. With a penalty of $0.01 per thousand, the policy favors small videos
less, and its 10.89% is above W-TinyLFU's 10.80%, at 14% lower cost.

## Simulator against a cluster
```sh
coralreel dev up --detach --set heat.half_life=2s --set cache.memory_bytes=0
coralreel simulate --replay    # 60 half-lives; fails if a counter is more than 15% off
```
Predicted and actual counts on 30 local nodes, on 10 cores of a shared AMD EPYC machine. The fast tier had capacity to spare, so
this checks the prices, the timeouts and the sharing of rebuilds, but not the pressure controller.

| Trace | Half-life | Demotions | Promotions | Rebuilds | Largest error |
| --- | --- | --- | --- | --- | --- |
| `standard`, seed 1 | 2s | 188 / 182 | 117 / 115 | 1,995 / 1,970 | 3.3% |
| `flat`, seed 3 | 1s | 133 / 120 | 271 / 262 | 6,828 / 6,712 | 10.8% |
