// Package bootid identifies the running kernel. Its processes, in containers too,
// share its memory and its clocks, and are suspended together with it.
package bootid

import (
	"hash/crc32"
	"sync"

	"github.com/finchline/splitkv/internal/base/ids"
)

// GetClockID returns the ID of this kernel's clocks, or zero if the boot ID cannot be read.
var GetClockID = sync.OnceValue(func() ids.ClockID {
	bootID, _ := Read()
	return ids.ClockID(crc32.ChecksumIEEE(bootID))
})
