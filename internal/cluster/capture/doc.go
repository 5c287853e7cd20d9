// Package capture records one state of the whole cluster, for a backup.
//
// A store keeps one version of each row, and no clock is trusted, so shards
// cannot be read at a timestamp. Instead, all leaders pause at once, briefly:
//
//	survey   the coordinator learns who leads what, and opens its connections
//	pause    each leader stops proposing, applies its log and captures its state
//	release  each leader resumes, and confirms that it has led throughout
//	save     each node links the captured files into a directory of their own
//
// When the coordinator sends the first release, every captured state is its
// shard's latest, so the states existed together. A pause ends by itself at a
// limit, so a fault elsewhere cannot stop a shard. That, a changed leader or a
// cutover voids the attempt, and the coordinator makes another.
package capture
