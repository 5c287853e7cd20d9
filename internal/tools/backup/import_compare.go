package backup

import (
	"context"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
)

// compareRange counts the keys of span whose last line the cluster does not hold. It writes none of them.
func (r *importRun) compareRange(ctx context.Context, span keys.Range) error {
	cursor, err := r.input.NewCursor(span)
	if err != nil {
		return err
	}
	for cursor.HasNext() {
		batch, err := cursor.ReadBatch(importBatchBytes)
		if err != nil {
			return err
		}
		if err := r.compareRecords(ctx, convertRecords(batch)); err != nil {
			return err
		}
		r.addProgress(len(batch))
	}
	return nil
}

func (r *importRun) compareRecords(ctx context.Context, records []client.Record) error {
	var absent, differing []client.Record
	unvisited := records
	if err := visitRecords(ctx, r.store, listKeys(records), func(current client.Record) error {
		if expected := unvisited[0]; current.Version == 0 {
			absent = append(absent, expected)
		} else if !hasEqualContent(current, expected) {
			differing = append(differing, expected)
		}
		unvisited = unvisited[1:]
		return nil
	}); err != nil {
		return err
	}
	missing, err := r.expiry.listDeleted(ctx, absent)
	if err != nil {
		return err
	}
	conflicting, err := r.expiry.removeExpired(ctx, differing)
	if err != nil {
		return err
	}
	omissions := Omissions{MissingCount: int64(len(missing)), ConflictCount: int64(len(conflicting))}
	omissions.ExpiredCount = int64(len(absent)+len(differing)) - omissions.MissingCount - omissions.ConflictCount
	if len(conflicting) > 0 {
		omissions.ConflictingKey = []byte(conflicting[0].Key)
	}
	r.addOmissions(omissions, listKeys(missing))
	return nil
}

func listKeys(records []client.Record) []string {
	recordKeys := make([]string, len(records))
	for index, record := range records {
		recordKeys[index] = record.Key
	}
	return recordKeys
}
