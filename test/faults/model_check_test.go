package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func parseText[M proto.Message](t *testing.T, message M, text string) M {
	require.NoError(t, prototext.Unmarshal([]byte(text), message))
	return message
}

// TestModelDetectsViolations gives the check one history for each way to break
// a promise, and a legal one that differs only in the last operation.
func TestModelDetectsViolations(t *testing.T) {
	during := func(startMs int) interval {
		start := time.Duration(startMs) * time.Millisecond
		return interval{start, start + time.Millisecond}
	}
	write := func(startMs int, txn, response string) operation {
		return operation{
			interval: during(startMs), txn: parseText(t, &pb.TxnRequest{}, txn),
			response: parseText(t, &pb.WriteResponse{}, response),
		}
	}
	read := func(startMs int, record string) operation {
		return operation{interval: during(startMs), records: []*pb.Record{parseText(t, &pb.Record{}, record)}}
	}
	const (
		putA      = `mutations {kind: KIND_PUT key: "p#0" value: "a"}`
		putB      = `mutations {kind: KIND_PUT key: "p#0" value: "b"}`
		putOther  = `mutations {kind: KIND_PUT key: "p#1" value: "c"}`
		hold      = `mutations {kind: KIND_PUT key: "p#0" value: "a" ttl_ms: 100}`
		remove    = `mutations {kind: KIND_DELETE key: "p#0"}`
		increment = `mutations {kind: KIND_INCREMENT key: "p#2" delta: 2 min: 0 max: 4}`
		ifAbsent  = `conditions {kind: KIND_ABSENT key: "p#0"}`
		applied1  = `outcome: OUTCOME_APPLIED version: 1 `
		applied2  = `outcome: OUTCOME_APPLIED version: 2 `
		applied3  = `outcome: OUTCOME_APPLIED version: 3 `
		absent    = `key: "p#0"`
		recordA   = `key: "p#0" value: "a" version: 1 `
		recordB   = `key: "p#0" value: "b" version: 2`
		held      = recordA + `expires_at_micros: 1`
	)
	for name, test := range map[string]struct {
		prefix         []operation
		legal, illegal operation
	}{
		"lost write": {[]operation{write(0, putA, applied1)}, read(10, recordA), read(10, absent)},
		"stale read": {[]operation{write(0, putA, applied1), write(10, putB, applied2)}, read(20, recordB), read(20, recordA)},
		"rejected write applied": {
			[]operation{write(0, putA, `outcome: OUTCOME_REJECTED`)}, read(10, absent), read(10, recordA),
		},
		"unknown write undone": {
			[]operation{write(0, putA, `outcome: OUTCOME_UNKNOWN`), read(10, absent), read(20, recordA)},
			read(30, recordA), read(30, absent),
		},
		"seat held twice": {
			[]operation{write(0, ifAbsent+putA, applied1)},
			write(10, ifAbsent+putB, `outcome: OUTCOME_CONFLICT current {`+recordA+`}`), write(10, ifAbsent+putB, applied2),
		},
		"partial transaction": {
			[]operation{write(0, putA+putOther, `outcome: OUTCOME_UNKNOWN`), read(10, recordA)},
			read(20, `key: "p#1" value: "c" version: 1`), read(20, `key: "p#1"`),
		},
		"repeated version": {
			[]operation{write(0, putA, applied1), write(10, remove, applied2)}, write(20, putB, applied3),
			write(20, putB, applied1),
		},
		"increment applied twice": {
			nil, write(0, increment, applied1+`counters: 2`), write(0, increment, applied1+`counters: 4`),
		},
		"bound passed": {
			[]operation{write(0, increment, applied1+`counters: 2`), write(10, increment, applied2+`counters: 4`)},
			write(20, increment, `outcome: OUTCOME_CONFLICT current {key: "p#2" value: "4" version: 2}`),
			write(20, increment, applied3+`counters: 6`),
		},
		"early expiry":           {[]operation{write(0, hold, applied1)}, read(100, absent), read(98, absent)},
		"late expiry":            {[]operation{write(0, hold, applied1)}, read(1100, held), read(1102, held)},
		"expired record returns": {[]operation{write(0, hold, applied1), read(200, absent)}, read(300, absent), read(300, held)},
	} {
		t.Run(name, func(t *testing.T) {
			check := func(last operation) []violation {
				h := newHistory()
				for _, op := range append(test.prefix, last) {
					h.add([]byte("p#"), op)
				}
				return h.findViolations()
			}
			require.Empty(t, check(test.legal))
			require.Len(t, check(test.illegal), 1)
		})
	}
}

func TestScanCheckDetectsViolations(t *testing.T) {
	const first, second = `records {key: "p#0" value: "a" version: 1}`, `records {key: "p#1" value: "b" version: 1}`
	for response, isLegal := range map[string]bool{
		first + second:              true,
		first + `next_start: "p#1"`: true,
		first:                       false,
		second + first:              false,
		first + first + second:      false,
		first + second + `records {key: "p1#0" version: 1}`: false,
	} {
		h := newHistory()
		h.add([]byte("p#"), operation{
			txn: parseText(t, &pb.TxnRequest{},
				`mutations {kind: KIND_PUT key: "p#0" value: "a"} mutations {kind: KIND_PUT key: "p#1" value: "b"}`),
			response: &pb.WriteResponse{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: 1},
		})
		h.addPage(scanPage{
			interval: interval{1, 2},
			request:  &pb.ScanRequest{Start: []byte("p"), End: []byte("q"), Limit: 10},
			response: parseText(t, &pb.ScanResponse{}, response),
		})
		require.Equal(t, isLegal, len(h.findViolations()) == 0, "page %s", response)
	}
}
