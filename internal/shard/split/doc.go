// Package split builds the stores of a shard's children while it keeps taking writes.
//
// Between a split's begin entry and its commit entry, each replica prepares all
// children on its own disk, in a Staging: it cuts its store, records later
// effects as sorted runs, and replays the runs. That work only shortens the
// pause: a replica that reaches the commit entry unprepared cuts the frozen
// parent instead. Package reshard decides the split.
//
// # Cut
//
// The log index is read back from each staging store, because Pebble cuts from the
// MANIFEST on disk, which may have been damaged or replaced. After a wrong index or
// damage, the node checks the parent's own files. A link cut excises the other children's
// ranges and waits for no flush: the rows in memory reach the children as later changes do.
// A copy cut flushes the parent through the begin entry, and rewrites a checkpoint.
//
// A node's splits take turns to link their files, so that many at once leave the cores to
// requests. In a large automatic split, a leader whose cores are full cuts only after the
// cutover, and its followers lead all children. The parent defers its compactions, except
// while a copy keeps its rate, so a slow disk gives the split what the log and flushes leave.
//
// # Record and replay
//
// The change buffer is the parent's memory table. Each flush writes separate files for each
// child, and links them into a run; a flush that was running at the cut starts over. When no
// run is left, each flush reaches the parent and the children together. A replica is ready once
// the children's indexes are loaded and their reads are about as cheap as the parent's.
// The buffer's cap counts the runs, the unflushed log, and the files that only the cut
// retains, which can approach the shard's size during a long copy.
//
// After a restart, a replica resumes from its manifest, and a copy after its last finished
// file. It cuts again if the files are unusable, or the parent has not flushed since the begin entry.
//
// # Cutover
//
// A replica votes in no child until it has applied the commit entry, so the leader also waits
// for one that applies late, and admits half of what that replica applies. If another replica
// failed at the cutover, writes would wait for one that lacks entries, so it waits for that
// too. The split aborts if one replica has dropped its staging stores and another stays
// silent, so that the silent one can be repaired.
//
// On applying the commit entry, a replica waits for no flush and no election:
//
//  1. One record in the node's log freezes the parent and creates all children. A later
//     write entry of the parent has no effect.
//  2. The children inherit the parent's memory tables by reference, and its log time,
//     version counter and retry results.
//  3. The children start, with the messages that arrived for them meanwhile. Their leaders
//     are appointed; raftgroup/appointment.go has the safety argument.
//
// A cut that fails now delays only its own child, and is retried until a snapshot arrives.
//
// # Pending children
//
// A restart before a child's first flush replays the parent's log, and builds each generation
// again; the children's logs and votes are kept. That flush yields to a compaction that is due,
// so that a series of splits cannot deepen level 0 until writes stop. The frozen parent serves
// its log to replicas that are behind, until no local descendant is pending and all replicas
// have their children. A majority of them suffices after a delay, once the children have replaced
// the others or those hold no ancestor, or once the parent holds up a large log or a full disk.
package split
