// Package leadership decides when a leader should give way, and to whom.
//
// Raft replaces a leader that is silent, but keeps one that is slow, and a slow
// leader delays every request of its shards. So each node's Monitor estimates the
// commit latency that each voter of its shards would give as the leader. A node
// that is clearly the worst declares itself slow, hands over its shards, and gets
// none back until it has been healthy for a while. Only differences count: nodes
// that are all slow, or all far apart, keep their roles. A node that is starved of CPU
// is also slow if a majority needs it and its shards have stronger voters. Only heavy
// packet loss and congestion are judged by the node's peers.
//
// Transfer and StallDetector hold one leader's state. Nothing here affects safety.
package leadership
