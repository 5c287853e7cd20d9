// Package storage keeps a replica's rows and applied state.
//
// The Raft log already makes writes durable, so a store needs no log of its
// own. It needs only to know which prefix of the Raft log its files hold.
// Writes go to a hash-indexed memory table. Seal freezes that table together
// with the replica's state, and a flush writes both as sorted files and adds
// them to a Pebble database in one atomic ingestion. Nothing else writes to
// Pebble, so the files are always exactly the state at one log index.
//
// A read consults the memory tables from newest to oldest, then the node's row
// cache, then the table files: through package tableindex if it can answer,
// and otherwise through Pebble. Pebble picks and runs compactions, but the
// store decides when (package compaction).
//
// A Store joins parts that own their state: package writebuffer holds the
// unflushed rows and their limits, rowtable cuts a flush into files, tablefile
// writes each, and database holds them.
//
// A split builds on the same mechanism. The files of each flush are the
// changes between two log indexes, so a FlushObserver records them with hard
// links. At cutover the children inherit the parent's memory tables by
// reference, with no I/O.
package storage
