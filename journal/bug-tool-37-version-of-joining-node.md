# A node that had just joined refused watches as invalid (TOOL-37)

Found and fixed by a model, when a new simulation test opened a watch through such a node.

A node uses a cluster version only once its data directory records it. A joining node recorded it after it had begun to serve. For that one sync, it refused watches,
transactions across partitions and the other gated requests with "finish the upgrade of all nodes", which no client retries.
A loop of watches met that error on each of four real nodes that joined.

The version is now part of the identity that the join writes. `TestWatchStartsOnNodeThatHasJustJoined` fails without that. It costs nothing.
