# LOAD-33: writes stayed for 8 s on a link that had slowed (partly fixed)

**Found by** the model tester of afc3444, which introduced it. A Go client filled its uplink of 8 Mbit/s, and its link to the leader
then dropped to 0.5 Mbit/s. In five runs, 19 to 55 of 321 increments ended as unknown, against at most 1 before that commit.

**Cause.** An attempt waits for a backlog that drains. The client judged that by the link's peak rate, which never fell.

**Fix.** It uses a moving average, as the tester suggested.

**Test.** `TestAttemptLeavesBacklogThatStopsDraining` waits 8 s without the fix. In six runs of the tester's script, at most 1 increment
ended as unknown. The script for a shared uplink still passes, with 51 unknown puts of 1,578 in one run on busy cores.

**What remains.** In nine runs, 27 to 109 increments took over 2 s, some almost 10 s, and two runs exceeded the script's limit of 100.
That was not traced, and no test shows it. The README lists it under LOAD-28.
