# HANG-71: a Go client that only watched lost its cluster when the first nodes were replaced

**Found by** a model tester of the clients: 15 of 16 `splitkv watch` commands went silent for good.

**Cause.** Only responses and new connections taught addresses. An idle client redialed once its last connection was lost, when every address that it knew was gone.

**Fix.** Every client asks a connected node for four routes every 10 to 20 s, and within 2 s of a lost connection, and repairs its home gateways then. Replacing lost connections alone would not do: a client that is connected to all nodes that it knows has nobody to dial.

**A lead of the tester** was true too: a watch retried for ever after its certificate was revoked, or another cluster had taken its addresses. A watch now ends once the client has no connection, and two addresses (or its only one) have refused it for 10 s. One reused address beside an outage does not end it. A node reports another cluster only in its message, so the client matches that text, which old nodes send too.

**Tests.** `TestIdleClientLearnsOfNewNodes`, `TestWatchEndsOnceAnotherClusterHasItsAddresses`, `TestOutageIsNoLastingRefusal`, `TestWatchFailsOnceItsCertificateIsRevoked`.

**Cost.** One small query for each client in 15 s, answered from a node's cache. An idle client now also keeps two connections.
