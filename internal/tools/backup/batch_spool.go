package backup

import (
	"bufio"
	"errors"
	"io"
	"os"

	"google.golang.org/protobuf/encoding/protodelim"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// batchSpool keeps batches of records in a temporary file without a name.
type batchSpool struct {
	file      *os.File
	byteCount int64
}

func newBatchSpool(directory string) (*batchSpool, error) {
	file, err := os.CreateTemp(directory, "splitkv-restore-")
	if err != nil {
		return nil, err
	}
	return &batchSpool{file: file}, os.Remove(file.Name())
}

// addRecords divides records into batches of their own, of about importBatchBytes.
func (s *batchSpool) addRecords(records []*pb.Record) error {
	for len(records) > 0 {
		count := 0
		for batchBytes := 0; count < len(records) && batchBytes < importBatchBytes; count++ {
			batchBytes += records[count].SizeVT()
		}
		byteCount, err := protodelim.MarshalTo(s.file, &pb.LoadRequest{Records: records[:count]})
		if err != nil {
			return err
		}
		s.byteCount, records = s.byteCount+int64(byteCount), records[count:]
	}
	return nil
}

func (s *batchSpool) visitBatches(visit func(records []*pb.Record, byteCount int) error) error {
	for reader := bufio.NewReader(io.NewSectionReader(s.file, 0, s.byteCount)); ; {
		var batch pb.LoadRequest
		if err := protodelim.UnmarshalFrom(reader, &batch); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := visit(batch.Records, batch.SizeVT()); err != nil {
			return err
		}
	}
}

func (s *batchSpool) close() { _ = s.file.Close() } // Its content is discarded.
