# HANG-68: a Go watch resumed at addresses that no longer existed

**Found by** a model tester of the clients: 10 of 30 watches were silent for 10 to 21 s.

**Cause.** A watch drew from every address that the client had ever heard, and each silent one cost 5 s.

**Fix.** A watch takes a node to which the dispatcher is connected. Without one it waits for the dispatcher, which starts another dial after 250 ms. Connected nodes may all be cut off, so after 5 s of failures every other stream goes to an unconnected address, current ones first.

**What failed.** The first version went elsewhere after two failures, and whenever nothing was connected. One of 30 watches was then still silent for 10.1 s.

**Test.** `TestWatchTriesConnectedNodesBeforeAndBetweenOthers`.

**Cost.** Watches now lie on their clients' gateways and leaders, and not on random nodes.
