# CRASH-4: idle gRPC streams were in no pool

Found by the model tester `guards`.

## How it showed

80,000 idle streams on 20 connections took a 512 MiB node to 1.4 GiB (`guards/idle-streams-memory.sh`).

## Cause

A stream has two goroutines and a flow-control window, and nothing charged them.

## Fix

Each stream after a connection's first takes 88 KiB and its headers from the new pool `streams`, or fails with `RESOURCE_EXHAUSTED`. The streams of a backup are never refused. The script peaks at 163 MiB.

## Tests

`TestIdleStreamsAreBoundedAndLockNobodyOut` fails on 729ebc2.

## Cost

By arithmetic, one connection can open about 220 streams for each 512 MiB of the budget, where it could open 4,096.

## Alternatives

Not built: in the pool `requests`, idle streams would take the room that their own messages need.
