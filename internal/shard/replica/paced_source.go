package replica

import "github.com/finchline/splitkv/internal/shard/kv"

// maxUnpacedBytes exceeds the rows of most fetches, so those never wait while they hold uncharged memory.
const maxUnpacedBytes = 4 << 20

// pacedSource counts the rows that a fetch copies. One that drops expiring values can copy far more than it keeps.
type pacedSource struct {
	kv.FetchSource
	paceAllocation func(byteCount int)
	copiedBytes    int
}

func (s *pacedSource) Get(storeKey []byte) ([]byte, error) {
	row, err := s.FetchSource.Get(storeKey)
	if s.copiedBytes += len(row); s.copiedBytes > maxUnpacedBytes {
		s.paceAllocation(len(row))
	}
	return row, err
}
