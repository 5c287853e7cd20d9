package splitkvv1

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
)

func newPut(key string, valueBytes int) *Mutation {
	return &Mutation{Kind: Mutation_KIND_PUT, Key: []byte(key), Value: make([]byte, valueBytes)}
}

func newTxn(mutations ...*Mutation) *Request { return &Request{Txn: &TxnRequest{Mutations: mutations}} }

// editTxn returns a valid transaction in partition "p#", changed by edit.
func editTxn(edit func(*TxnRequest)) *Request {
	request := newTxn(newPut("p#a", 1))
	edit(request.Txn)
	return request
}

func addConditions(count int, kind Condition_Kind, key string) *Request {
	return editTxn(func(txn *TxnRequest) {
		txn.Conditions = slices.Repeat([]*Condition{{Kind: kind, Key: []byte(key)}}, count)
	})
}

func newGet(keyCount, keyBytes int) *Request {
	return &Request{Get: &BatchGetRequest{Keys: slices.Repeat([][]byte{make([]byte, keyBytes)}, keyCount)}}
}

func newLoad(records ...*Record) *Request { return &Request{Load: &LoadRequest{Records: records}} }

// validationCases has each limit at its bound and one past it. An empty message means valid.
var validationCases = map[string]struct {
	request *Request
	message string
}{
	"no operation":   {&Request{}, "exactly one of"},
	"two operations": {&Request{Scan: &ScanRequest{}, Get: newGet(1, 1).Get}, "exactly one of"},

	"empty key":        {newTxn(newPut("", 0)), "key is empty"},
	"longest key":      {newTxn(newPut(strings.Repeat("k", MaxKeyBytes), 0)), ""},
	"key too long":     {newTxn(newPut(strings.Repeat("k", MaxKeyBytes+1), 0)), "key is 4097 bytes"},
	"largest value":    {newTxn(newPut("k", MaxValueBytes)), ""},
	"value too large":  {newTxn(newPut("k", MaxValueBytes+1)), "is 1048577 bytes"},
	"largest txn":      {newTxn(slices.Repeat([]*Mutation{newPut("k", MaxValueBytes-1)}, 4)...), ""},
	"txn too large":    {newTxn(slices.Repeat([]*Mutation{newPut("k", MaxValueBytes)}, 4)...), "request holds 4194308 bytes"},
	"no mutation":      {newTxn(), "no mutation"},
	"nil mutation":     {newTxn(nil), "key is empty"},
	"most operations":  {addConditions(MaxTxnOperations-1, Condition_KIND_ABSENT, "p#b"), ""},
	"excess operation": {addConditions(MaxTxnOperations, Condition_KIND_ABSENT, "p#b"), "has 129 conditions and mutations"},

	"one partition":            {newTxn(newPut("p#", 0), newPut("p#a#b", 0)), ""},
	"two partitions":           {newTxn(newPut("p#a", 0), newPut("q#a", 0)), `spans partitions "p#" and "q#"`},
	"keys without a separator": {newTxn(newPut("a", 0), newPut("ab", 0)), "spans partitions"},
	"condition elsewhere":      {addConditions(1, Condition_KIND_ABSENT, "q#a"), "spans partitions"},
	"unset condition kind":     {addConditions(1, Condition_KIND_UNSPECIFIED, "p#a"), "unknown kind"},
	"newer condition kind":     {addConditions(1, 99, "p#a"), "unknown kind 99"},
	"newer mutation kind":      {editTxn(func(txn *TxnRequest) { txn.Mutations[0].Kind = 99 }), "unknown kind 99"},

	"newer condition field": {editTxn(func(txn *TxnRequest) {
		txn.Conditions = []*Condition{{Kind: Condition_KIND_PRESENT, Key: []byte("p#"), unknownFields: []byte{15 << 3, 1}}}
	}), "Condition has field 15"},
	"newer mutation field": {editTxn(func(txn *TxnRequest) {
		txn.Mutations[0].unknownFields = []byte{15 << 3, 1}
	}), "Mutation has field 15"},
	"newer request field": {&Request{Scan: &ScanRequest{}, unknownFields: []byte{15 << 3, 1}}, "Request has field 15"},
	"newer write ID field": {editTxn(func(txn *TxnRequest) {
		txn.WriteId = &WriteID{ClientLow: 1, Sequence: 1, unknownFields: []byte{15 << 3, 1}}
	}), "WriteID has field 15"},
	"newer scan field": {&Request{Scan: &ScanRequest{unknownFields: []byte{15 << 3, 1}}}, "ScanRequest has field 15"},

	"longest TTL": {editTxn(func(txn *TxnRequest) { txn.Mutations[0].TtlMs = uint64(MaxTTL.Milliseconds()) }), ""},
	"TTL too long": {editTxn(func(txn *TxnRequest) {
		txn.Mutations[0].TtlMs = uint64(MaxTTL.Milliseconds()) + 1
	}), "TTL is"},
	"min above max": {editTxn(func(txn *TxnRequest) {
		txn.Mutations[0].Min, txn.Mutations[0].Max = new(int64(1)), new(int64(0))
	}), "min 1 above max 0"},
	"longest idempotency key": {editTxn(func(txn *TxnRequest) {
		txn.IdempotencyKey = make([]byte, MaxIdempotencyKeyBytes)
	}), ""},
	"idempotency key too long": {editTxn(func(txn *TxnRequest) {
		txn.IdempotencyKey = make([]byte, MaxIdempotencyKeyBytes+1)
	}), "idempotency key is 257 bytes"},
	"reserved idempotency key": {editTxn(func(txn *TxnRequest) {
		txn.IdempotencyKey = []byte("\x00conflict-value/1")
	}), "is reserved"},
	"write ID": {editTxn(func(txn *TxnRequest) {
		txn.WriteId = &WriteID{ClientLow: 1, Sequence: 1, Watermark: 1}
	}), ""},
	"no client":   {editTxn(func(txn *TxnRequest) { txn.WriteId = &WriteID{Sequence: 1} }), "write_id needs"},
	"no sequence": {editTxn(func(txn *TxnRequest) { txn.WriteId = &WriteID{ClientHigh: 1} }), "write_id needs"},
	"acknowledged sequence": {editTxn(func(txn *TxnRequest) {
		txn.WriteId = &WriteID{ClientLow: 1, Sequence: 1, Watermark: 2}
	}), "write_id needs"},

	"empty batch":     {newGet(0, 1), "batch has 0 keys"},
	"longest batch":   {newGet(MaxBatchGetKeys, 1), ""},
	"batch too long":  {newGet(MaxBatchGetKeys+1, 1), "batch has 10001 keys"},
	"batch too large": {newGet(MaxRequestBytes/MaxKeyBytes+1, MaxKeyBytes), "request holds"},

	"whole scan":             {&Request{Scan: &ScanRequest{Limit: MaxScanLimit}}, ""},
	"scan after longest key": {&Request{Scan: &ScanRequest{Start: make([]byte, MaxKeyBytes+1)}}, ""},
	"scan bound too long":    {&Request{Scan: &ScanRequest{End: make([]byte, MaxKeyBytes+2)}}, "scan bound is 4098 bytes"},
	"reversed scan":          {&Request{Scan: &ScanRequest{Start: []byte("b"), End: []byte("a")}}, "is after end"},
	"scan limit too high":    {&Request{Scan: &ScanRequest{Limit: MaxScanLimit + 1}}, "scan limit is 10001"},

	"load across partitions": {newLoad(&Record{Key: []byte("a#")}, &Record{Key: []byte("b#"), Version: 1 << 62}), ""},
	"empty load":             {newLoad(), "load has no record"},
	"repeated load key":      {newLoad(&Record{Key: []byte("a")}, &Record{Key: []byte("a")}), "must ascend"},
	"latest load expiry":     {newLoad(&Record{Key: []byte("a"), ExpiresAtMicros: MaxExpiryMicros}), ""},
	"load expiry too late":   {newLoad(&Record{Key: []byte("a"), ExpiresAtMicros: MaxExpiryMicros + 1}), "out of range"},
	"negative load expiry":   {newLoad(&Record{Key: []byte("a"), ExpiresAtMicros: -1}), "out of range"},
}

func TestValidate(t *testing.T) {
	for name, test := range validationCases {
		if err := test.request.Validate(); test.message == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.message, name)
		}
	}
}

// FuzzValidate checks what the packages behind the gateway assume of a valid request.
func FuzzValidate(f *testing.F) {
	for _, test := range validationCases {
		if encoded, err := test.request.MarshalVT(); err == nil && len(encoded) < 1<<10 {
			f.Add(encoded)
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request := &Request{}
		if request.UnmarshalVT(encoded) != nil {
			return
		}
		if err := request.Validate(); err != nil {
			require.Less(t, len(err.Error()), 1<<10, "an error must not echo a large input")
			return
		}
		partition := keys.Partition(request.FirstKey())
		for _, mutation := range request.Txn.GetMutations() {
			require.Equal(t, partition, keys.Partition(mutation.Key))
			require.Contains(t, Mutation_Kind_name, int32(mutation.Kind))
		}
		for _, condition := range request.Txn.GetConditions() {
			require.Equal(t, partition, keys.Partition(condition.Key))
			require.Contains(t, Condition_Kind_name, int32(condition.Kind))
		}
		require.True(t, slices.IsSortedFunc(request.Load.GetRecords(), func(a, b *Record) int {
			return bytes.Compare(a.Key, b.Key)
		}))
	})
}
