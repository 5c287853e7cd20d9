package backup

import (
	"bytes"
	"context"
	"slices"
	"strings"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

// sessionSender is the loadSender of an import. Its proof is the shards' receipts, which no other writer changes.
type sessionSender struct {
	store      LineStore
	session    *client.LoadSession
	versionTag uint16
}

// isSessionRefused recognizes a node of an earlier release, which does not know the shard's version among the expected ones.
func isSessionRefused(err error) bool {
	return isRejected(err, client.ReasonInvalid) &&
		(strings.Contains(err.Error(), "expected_versions for") || strings.Contains(err.Error(), noRecordMessage))
}

func (s sessionSender) sendRecords(ctx context.Context, records []client.Record, expectedVersions []uint64) ([]client.LoadResult, error) {
	return s.store.LoadInSession(ctx, s.session, s.versionTag, records, expectedVersions)
}

func (s sessionSender) proveUnwritten(ctx context.Context, records []client.Record) ([]bool, error) {
	isUnwritten, err := s.fenceRecords(ctx, records)
	if isSessionRefused(err) {
		return proveUnwritten(ctx, s.store, records)
	}
	return isUnwritten, err
}

// fenceRecords settles the session's loads at once, and reports for each of records whether no receipt can cover it.
func (s sessionSender) fenceRecords(ctx context.Context, records []client.Record) ([]bool, error) {
	var receipts []*pb.LoadReceipt
	if err := repeatWhileOverloaded(ctx, func() (err error) {
		receipts, err = s.store.FenceLoads(ctx, s.session)
		return err
	}); err != nil {
		return nil, err
	}
	isUnwritten := make([]bool, len(records))
	for index, record := range records {
		isUnwritten[index] = !slices.ContainsFunc(receipts, func(receipt *pb.LoadReceipt) bool {
			if receipt.Version != record.Version {
				return receipt.Version > record.Version // It may have replaced the record's receipt.
			}
			_, isConflict := slices.BinarySearchFunc(receipt.ConflictingKeys, []byte(record.Key), bytes.Compare)
			return string(receipt.FirstKey) <= record.Key && record.Key <= string(receipt.LastKey) && !isConflict
		})
	}
	return isUnwritten, nil
}
