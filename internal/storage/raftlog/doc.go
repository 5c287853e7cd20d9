// Package raftlog is the one append-only log that all Raft groups of a node
// share, so that one fdatasync serves them all and one record can change
// several groups atomically.
//
// # Layout
//
// A log is a directory with a FORMAT file and consecutively numbered segment
// files. A segment is a series of batches. A batch holds the records that
// waited together, starts on a 4 KiB boundary, and is synced before the next
// one is written. No write changes a block that holds synced data, and on Linux
// writes bypass the page cache.
//
// # Torn tail or damage
//
// A crash can tear only the newest batch. An invalid batch is therefore a torn
// tail if no valid batch header follows it, and damage otherwise. A header
// names its log, segment and offset, so neither a user's value nor the old
// content of a recycled file passes for one. Damage to the newest batch looks
// like a torn tail; Close appends an empty batch to rule that out, and after a
// crash the caller can compare SyncedPosition with what OnSynced reported.
//
// The last batch of a segment is marked as sealed, and is written only once
// the next file is durable. Every batch names the first segment still needed.
// A missing segment is thus detected at either end and in the middle.
//
// # Freeing space
//
// Only live entries pin a segment. When the oldest segments hold none, the log
// appends a checkpoint of every group's metadata, hard state and truncation
// point. Once that is durable, it renames those segments for reuse, because
// overwriting allocated blocks changes no file system metadata to sync. Entries
// that must stay for long are appended again, by RewriteEntries. If they are too
// many, ShrinkSegments drops the data around them, and sorts them by group.
//
// # Index files
//
// Open does not read a segment for which IndexSegments or a shrink has written an
// index file. Damage to such a segment is found by ScrubSegment, or when one of its entries is read.
package raftlog
