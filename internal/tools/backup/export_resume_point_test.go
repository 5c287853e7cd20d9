package backup

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/recordjson"
)

func TestExportResumesAtStartOfLastPartition(t *testing.T) {
	value := bytes.Repeat([]byte("v"), pb.MaxValueBytes)
	for _, recordCount := range []int{1, 4 * recordjson.MaxLineBytes / len(value)} {
		t.Run(fmt.Sprint(recordCount), func(t *testing.T) {
			var content bytes.Buffer
			output := bufio.NewWriter(&content)
			expectedBytes, err := recordjson.WriteLine(output, client.Record{Key: "o#a", Version: 1})
			require.NoError(t, err)
			for index := range recordCount {
				_, err := recordjson.WriteLine(output, client.Record{Key: fmt.Sprintf("p#%03d", index), Value: value, Version: 1})
				require.NoError(t, err)
			}
			require.NoError(t, output.Flush())
			keptBytes, _, nextKey, err := findResumePoint(io.NewSectionReader(bytes.NewReader(content.Bytes()), 0, int64(content.Len())))
			require.NoError(t, err)
			require.EqualValues(t, expectedBytes, keptBytes)
			require.Equal(t, "p#", string(nextKey))
		})
	}
}
