package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

func printVerifications(output io.Writer, verifications []*pb.Verification) {
	if len(verifications) > 0 {
		printRow(output, "NODE", "INDEX", "RECORDS", "STORED ROWS", "VERIFICATION")
	}
	for _, verification := range verifications {
		result := "ok"
		switch {
		case verification.Error != "":
			result = verification.Error
		case !verification.Finished:
			result = "running"
		case len(verification.Digest) > 0:
			result = fmt.Sprintf("digest %x", verification.Digest)
		}
		printRow(output, verification.NodeId, verification.Index, verification.RecordCount, verification.RowCount, result)
	}
}

// checkVerifications fails unless every replica was checked and all agree. A
// difference takes precedence over a replica that could not be checked.
func checkVerifications(verifications []*pb.Verification) (err error) {
	var first *pb.Verification
	for _, verification := range verifications {
		switch {
		case verification.Error != "" && verification.Index == 0:
			err = withExitCode(exitUnavailable,
				fmt.Errorf("node %d was not verified: %s", verification.NodeId, verification.Error))
		case verification.Error != "":
			return withExitCode(exitViolation,
				fmt.Errorf("verification failed on node %d: %s", verification.NodeId, verification.Error))
		case first == nil:
			first = verification
		case len(first.Digest) > 0 && !bytes.Equal(first.Digest, verification.Digest):
			return withExitCode(exitViolation,
				fmt.Errorf("the replicas on nodes %d and %d differ at index %d", first.NodeId, verification.NodeId, first.Index))
		}
	}
	return err
}

const verifyTimeout = 6 * time.Hour

func newShardVerifyCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "verify SHARD_ID",
		Short: "Compare checksums of a shard's replicas at one log index",
		Args:  cobra.ExactArgs(1),
		RunE: options.withShard(func(command *cobra.Command, admin *adminclient.Client, shardID uint64) error {
			// The call lasts as long as each replica needs to read the whole shard.
			ctx, cancel := context.WithTimeout(command.Context(), verifyTimeout)
			defer cancel()
			response, err := admin.VerifyShard(ctx, &pb.VerifyShardRequest{ShardId: shardID})
			if err != nil {
				return err
			}
			verdict := checkVerifications(response.Verifications)
			err = options.printResult(command, response, func(output io.Writer) {
				if printVerifications(output, response.Verifications); verdict == nil {
					fmt.Fprintf(output, "The replicas of shard %d are equal.\n", shardID)
				}
			})
			return cmp.Or(verdict, err)
		}),
	}
}
