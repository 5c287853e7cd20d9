package splitkvv1

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"github.com/finchline/splitkv/internal/base/keys"
)

// CaptureRetention is how long a node keeps a capture after RetainCapture, or after its own restart.
const CaptureRetention = time.Hour

// BackupTokenFile holds the token of a BackupTarget.
const BackupTokenFile = "splitkv-backup.token"

// ValidateIdempotencyResults checks the sizes and the order of results.
func ValidateIdempotencyResults(results []*IdempotencyResult) error {
	size := 0
	for index, result := range results {
		if err := ValidateRecord(result.GetPartition(), nil); err != nil {
			return fmt.Errorf("partition of an idempotency result: %w", err)
		}
		key := result.IdempotencyKey
		if !keys.IsPartitionBoundary(result.Partition) || len(key) == 0 || len(key) > MaxIdempotencyKeyBytes || result.ExpiresAtMicros <= 0 {
			return fmt.Errorf("idempotency result %.100q needs a partition, a key of 1 to %d bytes and an expiry", key, MaxIdempotencyKeyBytes)
		}
		if index > 0 {
			previous := results[index-1]
			if cmp.Or(bytes.Compare(previous.Partition, result.Partition), bytes.Compare(previous.IdempotencyKey, key)) >= 0 {
				return fmt.Errorf("idempotency results must ascend by partition and key, but %q does not", key)
			}
		}
		size += len(result.Partition) + len(key) + len(result.Result)
	}
	return validateSize(size)
}
