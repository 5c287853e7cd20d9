# The bugs' scripts at 659cbdf5

A model that had written some of the fixes ran the 94 scripts of LOSS-56 to 86, SEC-1 to 7, HANG-48 to 66 and CRASH-19 to 23, once each, five at a time on a shared machine. 80 passed unchanged.

| The other 14 | Result |
|---|---|
| Eleven that call `shard recover` without `--lost-nodes` | With a wrapper that adds the flag, ten pass. The other is LOSS-80's, which cannot be prevented |
| One upgrade that waits for cluster version 3 | It passes when it waits for version 4 |
| LOSS-63's, which expects the archive to continue after a rollback | It fails. The archive stops with an error, [as intended](bug-loss-63-two-histories.md); the adapted copy was not run again |
| `leads/stuck-key-fills-window-of-healthy-shard.sh` | Its set-up fails, because a hot counter [is no longer locked](home-of-a-counter.md). It was not adapted to another key |

The scripts of earlier bugs were not run. This is not the audit after the last fix.

On two cores and without root, every package passed, in two runs on nearby commits: the first was interrupted, and the second ran the rest. The simulation took 440 s of its 600.

## The main job at 15425ebc

`BACKGROUND_MIB=8 DURATION=35 bench/fleet/surge.sh`, alternating, on 32 cores that ran nothing else. No request failed, and no run had a violation. The differences are within the noise.

| Build | The sale's worst second, ms | Other shards', ms | Lowest second, writes |
|---|---|---|---|
| 74ba1b09 | 631, 340, 254 | 144, 240, 136 | 51,645; 48,508; 55,038 |
| 15425ebc | 240, 561, 377 | 148, 146, 167 | 53,699; 39,084; 51,738 |
