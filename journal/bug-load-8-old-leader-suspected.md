# LOAD-8: an upgraded gateway avoided a healthy leader of 7744f2b

**Found by** the model tester `upgrade`: `upgrade/upgraded-gateway-avoids-old-leader.sh`.

**Symptom.** After an old node had stalled for 1.2 s, an upgraded node refused requests for its shards for up to 4.2 s more.

**Cause.** A suspect leader gets no forward until it answers a probe, and 7744f2b ignores a `ForwardProbe`.

**Fix.** That probe is now a forward of one empty request, which every release rejects at once. Letting late replies end the suspicion would not cover replies that a broken connection has lost.

**Test.** `TestSuspectLeaderNeedNotKnowForwardProbes` fails without the fix. The script's longest pause is now 60 ms. The fix has no cost.
