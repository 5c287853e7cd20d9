package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// parseID reads the positional argument called name.
func parseID(name, text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil || id == 0 {
		return 0, newUsageError("%s is %q; expected a positive integer", name, text)
	}
	return id, nil
}

// quoteKey escapes a key, so that no byte of it can control a terminal or break a table.
func quoteKey(key []byte) string { return strconv.Quote(string(key)) }

func joinIDs(ids ...uint64) string {
	texts := make([]string, len(ids))
	for index, id := range ids {
		texts[index] = strconv.FormatUint(id, 10)
	}
	return strings.Join(texts, ",")
}

// formatEnum turns a protobuf enum value such as STATE_RUNNING into "running".
func formatEnum(value fmt.Stringer) string {
	_, name, _ := strings.Cut(value.String(), "_")
	return strings.ToLower(strings.ReplaceAll(name, "_", " "))
}

func formatByteRate(bytesPerSecond uint64) string { return humanize.IBytes(bytesPerSecond) + "/s" }

func printVerifications(output io.Writer, verifications []*pb.Verification) {
	if len(verifications) > 0 {
		printRow(output, "NODE", "INDEX", "ROWS", "VERIFICATION")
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
		printRow(output, verification.NodeId, verification.Index, verification.RowCount, result)
	}
}

// checkVerifications fails unless every replica was checked and all agree. A
// difference takes precedence over a replica that could not be checked.
func checkVerifications(verifications []*pb.Verification) (err error) {
	var first *pb.Verification
	for _, verification := range verifications {
		switch {
		case verification.Error != "" && verification.Index == 0:
			err = withExitCode(exitUnavailable, fmt.Errorf("node %d was not verified: %s", verification.NodeId, verification.Error))
		case verification.Error != "":
			return withExitCode(exitViolation, fmt.Errorf("verification failed on node %d: %s", verification.NodeId, verification.Error))
		case first == nil:
			first = verification
		case len(first.Digest) > 0 && string(first.Digest) != string(verification.Digest):
			return withExitCode(exitViolation, fmt.Errorf("the replicas on nodes %d and %d differ at index %d", first.NodeId, verification.NodeId, first.Index))
		}
	}
	return err
}

func formatPercent(fraction float64) string { return fmt.Sprintf("%.0f%%", fraction*100) }
