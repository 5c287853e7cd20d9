// Package bootid identifies the running kernel. Its processes, in containers too,
// share its memory and its clocks, and are suspended together with it.
package bootid
