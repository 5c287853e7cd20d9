package backup

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/recordjson"
)

// LineStore is the part of client.Client that import and export use.
type LineStore interface {
	Store
	ClusterID() string
}

// lineLoader writes the records of an import. Calls for disjoint keys may run concurrently.
type lineLoader struct {
	store  LineStore
	expiry expiryChecker
	// offset is added to the input's versions, not to the shards' counters, so
	// repeated and resumed imports of one input do not accumulate offsets.
	offset epochOffset
	// lines holds a digest of each record of the input so far. The last line for a key wins, so
	// an existing record that equals one of them may be replaced. It is nil if any record may.
	lines *digestSet
}

func newLineLoader(store LineStore, overwrite bool) (loader *lineLoader, err error) {
	if loader = (&lineLoader{store: store, expiry: expiryChecker{store: store}, offset: drawEpochOffset(minImportOffset)}); !overwrite {
		loader.lines, err = newDigestSet()
	}
	return loader, err
}

func (l *lineLoader) close() {
	if l.lines != nil {
		l.lines.close()
	}
}

type recordDigest [16]byte

// hashRecord ignores the version, which a load changes.
func hashRecord(record client.Record) recordDigest {
	content := binary.BigEndian.AppendUint64(make([]byte, 0, 512), uint64(min(record.ExpiresAt.UnixMicro(), pb.MaxExpiryMicros)))
	content = binary.AppendUvarint(content, uint64(len(record.Key)))
	digest := sha256.Sum256(append(append(content, record.Key...), record.Value...))
	return recordDigest(digest[:])
}

func (l *lineLoader) addLines(records ...client.Record) error {
	digests := make([]byte, 0, len(records)*len(recordDigest{}))
	for _, record := range records {
		digest := hashRecord(record)
		digests = append(digests, digest[:]...)
	}
	return l.lines.addDigests(digests)
}

func containsKey(index *pebble.DB, key []byte) (bool, error) {
	_, closer, err := index.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, closer.Close()
}

// addImportedLines reads all of input, which an earlier run has imported.
func (l *lineLoader) addImportedLines(input io.Reader) error {
	if l.lines == nil {
		_, err := io.Copy(io.Discard, input)
		return err
	}
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, chunkBytes), 2*maxLineBytes)
	for scanner.Scan() {
		// A line that does not parse is blank, or fails the checkpoint's checksum.
		if record, err := recordjson.ParseRecord(scanner.Bytes()); err == nil {
			if err := l.addLines(record); err != nil {
				return err
			}
		}
	}
	return scanner.Err()
}

// loadRecords skips an expired record, because writing it would delete its key.
func (l *lineLoader) loadRecords(ctx context.Context, all []client.Record) (omissions Omissions, err error) {
	records, err := l.expiry.removeExpired(ctx, all)
	if err != nil {
		return omissions, err
	}
	localTime := time.Now()
	omissions.ExpiredCount = int64(len(all) - len(records))
	for index := range records {
		records[index].Version = l.offset.raiseVersion(records[index].Version, localTime)
	}
	if l.lines == nil {
		return omissions, loadRecords(ctx, l.store, records)
	}
	err = l.addLines(records...)
	for expectedVersions := map[string]uint64{}; err == nil && len(records) > 0; {
		var conflictingKeys []string
		conflictingKeys, err = loadRecordsIf(ctx, l.store, records, expectedVersions)
		if err != nil || len(conflictingKeys) == 0 {
			break
		}
		records, err = l.resolveConflicts(ctx, records, conflictingKeys, expectedVersions, &omissions)
	}
	return omissions, err
}

// startEpoch covers the keys that the input lacks: they may have existed in its source.
func (l *lineLoader) startEpoch(ctx context.Context) error {
	err := raiseVersions(ctx, l.store, uint64(l.offset))
	if l.lines == nil && errors.Is(err, errOldRelease) {
		return nil
	}
	return err
}

// resolveConflicts reads the existing records of conflictingKeys. It returns
// those of records that may replace them, and sets their expectedVersions.
func (l *lineLoader) resolveConflicts(
	ctx context.Context, records []client.Record, conflictingKeys []string, expectedVersions map[string]uint64, omissions *Omissions,
) (replacements []client.Record, err error) {
	index, err := l.lines.getIndex()
	if err != nil {
		return nil, err
	}
	lastByKey := make(map[string]client.Record, len(records))
	for _, record := range records {
		lastByKey[record.Key] = record
	}
	err = visitRecords(ctx, l.store, conflictingKeys, func(current client.Record) error {
		record, digest := lastByKey[current.Key], hashRecord(current)
		isInInput, err := containsKey(index, digest[:])
		if err != nil {
			return err
		}
		if current.Version == 0 || isInInput && digest != hashRecord(record) {
			replacements, expectedVersions[record.Key] = append(replacements, record), current.Version
		}
		return setKept(index, current.Key, digest, current.Version != 0 && !isInInput, omissions)
	})
	return replacements, err
}

// setKept counts an existing record once, and only until a later line proves to
// equal it. An interrupted import may have written lines beyond its checkpoint.
func setKept(index *pebble.DB, key string, digest recordDigest, isKept bool, omissions *Omissions) error {
	const keptSuffix = 1
	marker := append(digest[:], keptSuffix)
	switch wasKept, err := containsKey(index, marker); {
	case err != nil || isKept == wasKept:
		return err
	case isKept:
		omissions.add(Omissions{ConflictCount: 1, ConflictingKey: []byte(key)})
		return index.Set(marker, nil, pebble.NoSync)
	default:
		omissions.add(Omissions{ConflictCount: -1})
		return index.Delete(marker, pebble.NoSync)
	}
}
