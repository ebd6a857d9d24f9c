# Usage: all.sh BINARY_DIRECTORY HALF; runs half (0 or 1) of the variants once, on cores 16-31.
export SERVER_CORES=16-23 GENERATOR_CORES=24-31 PROCS=1 SHORT=
H="--miss 0 --cold 0"; here=$(dirname "$0")
if (($2 == 0)); then
	python3 "$here/run.py" "$1/floorx" 1 "" "--cold-path "{candidate,rotation} SPLIT=1 AFFINITY=1 "AFFINITY=1 PEER_INTERVAL=9ms" SCHED_BATCH=1 \
		"--poll "{1ms,2ms,10ms} "--batch 0s" --tls DISK={probe,each,batch} "--rate 160000" "$H" "--cold 0"
else
	python3 "$here/run.py" "$1/floorx" 1 "" WAIT={raw,syscall,ungated} PROCS=8 "PROCS=8 "{WAIT=raw,DISK=batch} \
		"$H --poll 1ns" "WAIT=syscall $H --poll 1ns" LIB={gnet,nbio,netpoll,net}" $H" | sed "s/$H/H/"
	for count in 1 2 4 8; do taskset -c 24-31 "$1/scale" --loops $count --cores 16-$((15 + count)); done
	taskset -c 24-31 "$1/scale" --loops 8 --cores 16-23 --shared-metrics
	for flags in "" "--large 16" "--large 16 --inline"; do taskset -c 24-31 "$1/scale" --cores 16-19 --clients 16 --think 1ms $flags; done
	echo
fi
