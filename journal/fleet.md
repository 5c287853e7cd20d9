# The fleet

## The question of the first run

Finchline's whole load needs 24 nodes of four cores, and one machine holds only 18 nodes of one core. There the surge fails no request, but three things cannot be learned:

1. What a write costs in CPU and packets when a node has four cores, 16 replicas and a real network. Rounds were tuned on nodes of one core, where no thread wakes another.
2. Whether the collapse of 7502f6a (1.13 million failed requests) is gone with real round trips.
3. Whether the loss of a node and then of its zone fails requests while all 128 shards are busy.

The smallest cluster that answers these is the fleet itself, with 16 drivers, small background shards and runs of two minutes. `bench/fleet/loopback.sh` has rehearsed the scripts.

The run has not been made yet, so all three questions are open.
