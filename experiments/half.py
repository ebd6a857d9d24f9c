"""Usage: half.py PID...; gives SCHED_BATCH to alternating halves of the nodes, and prints its ratio of CPU time."""
import math, os, random, sys, time
pids = [int(pid) for pid in sys.argv[1:]]
def measure_ratio(batch: list[int], other: list[int]) -> float:
    for pid in pids:
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setscheduler(int(thread), os.SCHED_BATCH if pid in batch else os.SCHED_OTHER, os.sched_param(0))
    def read_time(group: list[int]) -> float:
        return sum(time.clock_gettime(~pid << 3 | 2) for pid in group)
    before = read_time(batch), read_time(other)
    time.sleep(3)
    return (read_time(batch) - before[0]) / (read_time(other) - before[1])
for _ in range(6):
    random.shuffle(pids)
    print(round(math.sqrt(measure_ratio(pids[:15], pids[15:]) * measure_ratio(pids[15:], pids[:15])), 3), flush=True)
