package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestMissingRecordCountIsNotShownAsZero(t *testing.T) {
	var output strings.Builder
	printVerifications(&output, []*pb.Verification{{RecordCount: 3, RowCount: 4}, {RowCount: 4}, {}})
	var recordCounts []string
	for line := range strings.Lines(output.String()) {
		recordCounts = append(recordCounts, strings.Fields(line)[2])
	}
	require.Equal(t, []string{"RECORDS", "3", "-", "0"}, recordCounts)
}
