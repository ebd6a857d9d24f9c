# The second series, with nothing else on the machine.
count=$(cat /tmp/run-count 2>/dev/null || echo 0); echo $((count + 1)) >/tmp/run-count
export SERVER_CORES=0-7 GENERATOR_CORES=8-15 PROCS=1; C="--cold-path candidate"
if ((count % 2)); then R="--rate 184000" X=(); else R="--rate 80000 --connections 64" X=("$R $C --tls"); fi
python3 experiments/run.py "$PWD/bin/floorx" 1 "$R "{,"--batch 55ms","--cold-path rotation","--miss 0 --cold 0"} "$R $C "{,"WAIT=rawyield --poll 10ms",WAIT=rawyield,"SCHED_BATCH=1 WAIT=rawyield"} "${X[@]}"
