# One timed run: half of the experiments during the mix's preparation, and then the mix.
count=$(cat /tmp/run-count 2>/dev/null || echo 0); echo $((count + 1)) >/tmp/run-count
bash experiments/all.sh "$PWD/bin" $(((count + count / 2) % 2)) >/tmp/experiments.log 2>&1 &
TMPDIR=/dev/shm WARM_UP=58s DURATION=20s taskset -c 0-15 bench/mix.sh bin/coralreel small 72000 >/tmp/mix.log 2>&1
wait; cat /tmp/experiments.log; grep -E '^(hot|cold) |^Cost|^Rebuilds|^Per 600' /tmp/mix.log | tr -s ' ' || tail -5 /tmp/mix.log
