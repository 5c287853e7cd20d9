package partitionread

import (
	"errors"

	"github.com/finchline/splitkv/internal/base/keys"
)

// maxJoinedPageCount pages hold about 64 MiB of keys and values, or 320,000 records.
const maxJoinedPageCount = 32

// JoinPages reads the page at start and, if that ends at a cursor, the next ones too. So the snapshot
// of a partition of up to maxJoinedPageCount pages does not wait for a slow consumer, and its loss is no error.
// Beside an error, it returns the pages before the one that failed.
func JoinPages[Record any](
	start string, readPage func(start string) (_ []Record, nextStart string, _ error),
) (joined []Record, nextStart string, _ error) {
	nextStart = start
	for pageCount, restartCount := 0, 0; pageCount == 0 || pageCount < maxJoinedPageCount && IsCursor(nextStart); {
		records, next, err := readPage(nextStart)
		switch {
		case errors.Is(err, ErrSnapshotLost) && !IsCursor(start) && restartCount < maxRestartCount:
			joined, nextStart, pageCount, restartCount = nil, start, 0, restartCount+1
		case err != nil:
			return joined, nextStart, err
		case pageCount == 0:
			joined, nextStart, pageCount = records, next, 1
		default:
			joined, nextStart, pageCount = append(joined, records...), next, pageCount+1
		}
	}
	return joined, nextStart, nil
}

// IsCursor reports whether a scan from start continues the snapshot of an earlier page.
func IsCursor(start string) bool {
	_, ok := keys.DecodeCursor([]byte(start))
	return ok
}
