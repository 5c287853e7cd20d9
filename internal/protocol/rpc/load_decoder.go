package rpc

import (
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// DecodeLoad is UnmarshalVTUnsafe with one allocation for all records, in place of one for each.
func DecodeLoad(load *pb.LoadRequest, data []byte) error {
	const recordsField, conditionalRecordsField = 1, 3
	const fields uint64 = 1<<recordsField | 1<<conditionalRecordsField
	recordCount := 0
	for rest := data; len(rest) > 0; {
		var field Field
		length := field.Parse(rest)
		if length < 0 {
			return protowire.ParseError(length)
		}
		if rest = rest[length:]; field.Content != nil && fields>>field.Number&1 == 1 {
			recordCount++
		} else if field.Number == loadVersionsField {
			if _, err := countPackedVarints(field.Content); err != nil {
				return err
			}
		}
	}
	records := make([]pb.Record, recordCount)
	return decodeFields(load, data, fields, func(number protowire.Number, content []byte) error {
		list, record := &load.Records, &records[0]
		if number == conditionalRecordsField {
			list = &load.ConditionalRecords
		}
		if *list == nil {
			*list = make([]*pb.Record, 0, len(records))
		}
		*list, records = append(*list, record), records[1:]
		return record.UnmarshalVTUnsafe(content)
	})
}
