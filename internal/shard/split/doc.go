// Package split builds the stores of a shard's children while it keeps taking writes.
//
// Between a split's begin entry and its commit entry, each replica prepares all
// children on its own disk, in a Staging: it cuts its store, records later
// effects as sorted runs, and replays the runs. That work only shortens the
// pause: a replica that reaches the commit entry unprepared cuts the frozen
// parent instead. Package reshard decides the split.
package split
