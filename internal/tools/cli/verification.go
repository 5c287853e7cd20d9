package cli

import (
	"fmt"
	"io"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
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
		case len(first.Digest) > 0 && string(first.Digest) != string(verification.Digest):
			return withExitCode(exitViolation,
				fmt.Errorf("the replicas on nodes %d and %d differ at index %d", first.NodeId, verification.NodeId, first.Index))
		}
	}
	return err
}
