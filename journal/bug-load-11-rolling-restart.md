# LOAD-11: a rolling restart refused requests (open, not reproduced)

**Found by** one benchmark run of six at 60,000 writes/s, in [separate-machines.md](separate-machines.md). Its cause is unknown.

One run on three shared cores stopped each node for 20 s. No request failed, and the longest pause was 61 ms:

    splitkv bench onsale --seed 1 --local-nodes 3 --shard-size 16MiB --no-split --freeze-automation --rate 20000 \
        --faults stop-leader,stop-leader,stop-leader --fault-duration 20s --split-at 4s --duration 20s

That is a third of the rate and a sixth of the runs, so it shows no fix. Separate machines were not available. No test shows the bug.
