//go:build race

package heap

// touchPage does nothing, because the race detector would report the access to a word in use.
//
//go:nosplit
//go:norace
func touchPage(uintptr) {}
