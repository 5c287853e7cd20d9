package splitkvv1

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// RequestKind is one row of the table of the operations that a Request can carry.
// Code outside this file asks a request for its properties and does not test its fields.
type RequestKind struct {
	// Name and Field identify the operation's field in Request.
	Name  string
	Field protowire.Number
	// IsWrite says that the operation goes through the shard's log.
	IsWrite bool
	// IsBulk says that throughput matters more than latency, and that an attempt may handle only a prefix.
	IsBulk bool
	// ReadsRange says that the size of the response does not follow from that of the request.
	ReadsRange bool
	// BypassesAdmission says that the operation, a write, finishes work that has been admitted. It needs no credit, and no queue refuses it.
	BypassesAdmission bool
	// Feature, if set, must be allowed before a node passes the operation to another.
	Feature ids.Feature

	isSet         func(*Request) bool
	copyOperation func(to, from *Request)
	validate      func(*Request) error
	getFirstKey   func(*Request) []byte
	// checkKeyAccess is nil if only a caller with every key may send the operation.
	checkKeyAccess func(*Request, keys.RangeSet) error
	// The remaining functions are optional, and default to zero results.
	getWriteIDField func(*Request) **WriteID
	countElements   func(*Request) ElementCounts
	estimateBytes   func(*Request) int
	summarizeWork   func(*Request) WorkSummary
	getWrittenRange func(*Request) keys.Range
}

// ElementCounts has the lengths of a request's repeated fields, by the type of their elements.
type ElementCounts struct{ Messages, Keys, Integers int }

// WorkSummary describes what a request asks of its shard's leader.
type WorkSummary struct {
	// KeyCount is the number of keys that a read looks up, and ValueBytes the size of what a write stores.
	KeyCount, ValueBytes int
	// SetsTTL and ReadsRecord say that a write's effect depends on the time.
	SetsTTL, ReadsRecord bool
	// OnlyDeletes says that a write needs no additional disk space.
	OnlyDeletes bool
}

// RowOverheadBytes approximates a row's header and its lengths in an entry.
const RowOverheadBytes = 24

// The kinds of request.
var (
	KindTxn = &RequestKind{
		Name: "txn", Field: 2, IsWrite: true,
		isSet:           func(r *Request) bool { return r.Txn != nil },
		copyOperation:   func(to, from *Request) { to.Txn = from.Txn },
		validate:        func(r *Request) error { return r.Txn.validate(false) },
		getFirstKey:     func(r *Request) []byte { return r.Txn.GetFirstKey() },
		checkKeyAccess:  func(r *Request, allowed keys.RangeSet) error { return r.Txn.checkKeyAccess(allowed) },
		getWriteIDField: func(r *Request) **WriteID { return &r.Txn.WriteId },
		countElements:   func(r *Request) ElementCounts { return r.Txn.countElements() },
		estimateBytes:   func(r *Request) int { return r.Txn.estimateBytes() },
		summarizeWork:   func(r *Request) WorkSummary { return r.Txn.summarizeWork() },
	}
	KindGet = &RequestKind{
		Name: "get", Field: 3,
		isSet:         func(r *Request) bool { return r.Get != nil },
		copyOperation: func(to, from *Request) { to.Get = from.Get },
		validate:      func(r *Request) error { return r.Get.validate() },
		getFirstKey:   func(r *Request) []byte { return r.Get.Keys[0] },
		checkKeyAccess: func(r *Request, allowed keys.RangeSet) error {
			return checkKeyListAccess(r.Get.Keys, getOwnKey, allowed)
		},
		countElements: func(r *Request) ElementCounts { return ElementCounts{Keys: len(r.Get.Keys)} },
		estimateBytes: func(r *Request) int { return estimateKeyBytes(r.Get.Keys) },
		summarizeWork: func(r *Request) WorkSummary { return WorkSummary{KeyCount: len(r.Get.Keys)} },
	}
	KindScan = &RequestKind{
		Name: "scan", Field: 4, ReadsRange: true,
		isSet:          func(r *Request) bool { return r.Scan != nil },
		copyOperation:  func(to, from *Request) { to.Scan = from.Scan },
		validate:       func(r *Request) error { return r.Scan.validate() },
		getFirstKey:    func(r *Request) []byte { return r.Scan.Start },
		checkKeyAccess: func(r *Request, allowed keys.RangeSet) error { return r.Scan.checkKeyAccess(allowed) },
		estimateBytes:  func(r *Request) int { return len(r.Scan.Start) + len(r.Scan.End) + len(r.Scan.Cursor) },
	}
	KindLoad = &RequestKind{
		Name: "load", Field: 5, IsWrite: true, IsBulk: true,
		isSet:           func(r *Request) bool { return r.Load != nil },
		copyOperation:   func(to, from *Request) { to.Load = from.Load },
		validate:        func(r *Request) error { return r.Load.validate() },
		getFirstKey:     func(r *Request) []byte { return r.Load.getFirstKey() },
		checkKeyAccess:  func(r *Request, allowed keys.RangeSet) error { return r.Load.checkKeyAccess(allowed) },
		getWriteIDField: func(r *Request) **WriteID { return &r.Load.WriteId },
		countElements:   func(r *Request) ElementCounts { return r.Load.countElements() },
		estimateBytes:   func(r *Request) int { return r.Load.estimateBytes() },
		summarizeWork:   func(r *Request) WorkSummary { return r.Load.summarizeWork() },
	}
	KindDeleteRange = &RequestKind{
		Name: "delete_range", Field: 180, IsWrite: true, Feature: ids.FeatureRangeDelete,
		isSet:           func(r *Request) bool { return r.DeleteRange != nil },
		copyOperation:   func(to, from *Request) { to.DeleteRange = from.DeleteRange },
		validate:        func(r *Request) error { return r.DeleteRange.validate() },
		getFirstKey:     func(r *Request) []byte { return r.DeleteRange.Range().Start },
		checkKeyAccess:  func(r *Request, allowed keys.RangeSet) error { return checkRangeAccess(r.DeleteRange.Range(), allowed) },
		getWriteIDField: func(r *Request) **WriteID { return &r.DeleteRange.WriteId },
		estimateBytes:   func(r *Request) int { return 2 * r.DeleteRange.SizeVT() },
		getWrittenRange: func(r *Request) keys.Range { return r.DeleteRange.Range() },
		summarizeWork:   func(*Request) WorkSummary { return WorkSummary{SetsTTL: true, OnlyDeletes: true} },
	}
	KindRestoreStep = &RequestKind{
		Name: "restore_step", Field: 181, IsWrite: true, IsBulk: true, Feature: ids.FeaturePrefixRestore,
		isSet:           func(r *Request) bool { return r.RestoreStep != nil },
		copyOperation:   func(to, from *Request) { to.RestoreStep = from.RestoreStep },
		validate:        func(r *Request) error { return r.RestoreStep.validate() },
		getFirstKey:     func(r *Request) []byte { return r.RestoreStep.Fence.Range().Start },
		getWriteIDField: func(r *Request) **WriteID { return &r.RestoreStep.WriteId },
		countElements: func(r *Request) ElementCounts {
			return ElementCounts{Messages: len(r.RestoreStep.Records) + len(r.RestoreStep.ReplacedRanges) + len(r.RestoreStep.HomeVersions)}
		},
		estimateBytes: func(r *Request) int {
			step := r.RestoreStep
			return step.Fence.SizeVT() + measureLinks(step.ReplacedRanges) + measureLinks(step.HomeVersions) + step.ToLoad().estimateBytes()
		},
		summarizeWork:   func(r *Request) WorkSummary { return r.RestoreStep.summarizeWork() },
		getWrittenRange: func(r *Request) keys.Range { return r.RestoreStep.Fence.Range() },
	}
	KindGetRoutes = &RequestKind{
		Name: "get_routes", Field: 9,
		isSet:         func(r *Request) bool { return r.GetRoutes != nil },
		copyOperation: func(to, from *Request) { to.GetRoutes = from.GetRoutes },
		validate:      func(r *Request) error { return r.GetRoutes.validate() },
		getFirstKey:   func(r *Request) []byte { return r.GetRoutes.Start },
		// Clients page through the routes, which must therefore have no gaps.
		checkKeyAccess: func(*Request, keys.RangeSet) error { return nil },
	}
	KindResolution = &RequestKind{
		Name: "resolution", Field: 50, IsWrite: true, BypassesAdmission: true,
		isSet:         func(r *Request) bool { return r.Resolution != nil },
		copyOperation: func(to, from *Request) { to.Resolution = from.Resolution },
		validate:      func(r *Request) error { return r.Resolution.validate() },
		getFirstKey:   func(r *Request) []byte { return r.Resolution.getFirstKey() },
		estimateBytes: func(r *Request) int { return r.Resolution.SizeVT() },
		// A full disk must not keep locks. The prepares that it refuses bound what releases can still write.
		summarizeWork: func(*Request) WorkSummary { return WorkSummary{OnlyDeletes: true} },
	}
	// KindNone is the kind of a request without a known operation, which is invalid.
	KindNone = &RequestKind{Name: "none"}
)

// requestKinds has the most frequent kinds first.
var requestKinds = []*RequestKind{KindTxn, KindGet, KindResolution, KindScan, KindLoad, KindGetRoutes, KindDeleteRange, KindRestoreStep}

// ListRequestKinds returns every kind but KindNone, the most frequent first.
func ListRequestKinds() []*RequestKind { return slices.Clone(requestKinds) }

// Kind returns the kind of the request's operation.
func (r *Request) Kind() *RequestKind {
	if r.Txn != nil { // This is inlined.
		return KindTxn
	}
	return r.findKind()
}

func (r *Request) findKind() *RequestKind {
	for _, kind := range requestKinds[1:] {
		if kind.isSet(r) {
			return kind
		}
	}
	return KindNone
}

// GetKindOfField returns the kind whose operation is the given field of Request, or KindNone.
func GetKindOfField(number protowire.Number) *RequestKind {
	for _, kind := range requestKinds {
		if kind.Field == number {
			return kind
		}
	}
	return KindNone
}

// HasElements reports whether the operation has repeated fields.
func (k *RequestKind) HasElements() bool { return k.countElements != nil }

func (r *Request) validateOperationCount() error {
	setCount := 0
	for _, kind := range requestKinds {
		if kind.isSet(r) {
			setCount++
		}
	}
	if setCount == 1 {
		return nil
	}
	names := make([]string, len(requestKinds))
	for index, kind := range requestKinds {
		names[index] = kind.Name
	}
	return fmt.Errorf("request sets %d operations; it must set exactly one of %s", setCount, strings.Join(names, ", "))
}

// IsWrite reports whether the request can change records.
func (r *Request) IsWrite() bool { return r.Kind().IsWrite }

// GetRequiredFeature returns what must be allowed before a node passes the request on, if anything, and why.
func (r *Request) GetRequiredFeature() (feature ids.Feature, description string) {
	if step := r.RestoreStep; step != nil {
		return step.GetRequiredFeature(), "the request is a " + KindRestoreStep.Name
	}
	if kind := r.Kind(); kind.Feature != 0 {
		return kind.Feature, "the request is a " + kind.Name
	}
	// A generation proves that a leader has allowed marks, even if this node has yet to learn the version.
	if mark := r.Load.GetMark(); mark != nil && mark.Generation == 0 {
		return ids.FeatureSortedImport, "the request is a load with a mark"
	}
	return 0, ""
}

// FirstKey returns the key whose owner serves the request, which must be valid.
func (r *Request) FirstKey() []byte { return r.Kind().getFirstKey(r) }

// CopyOperation makes r share the operation and the order of source, which must be valid.
func (r *Request) CopyOperation(source *Request) {
	source.Kind().copyOperation(r, source)
	r.Order = source.Order
}

// WriteID returns the request's retry identity, or nil.
func (r *Request) WriteID() *WriteID {
	if getField := r.Kind().getWriteIDField; getField != nil {
		return *getField(r)
	}
	return nil
}

// SetWriteID does nothing if the request's kind has no retry identity.
func (r *Request) SetWriteID(id *WriteID) {
	if getField := r.Kind().getWriteIDField; getField != nil {
		*getField(r) = id
	}
}

// CountElements returns the lengths that determine the memory of the decoded request.
func (r *Request) CountElements() ElementCounts { return callOptional(r.Kind().countElements, r) }

// EstimateBytes approximates what a write adds to an entry, apart from stored values and
// its result, or the memory of a read's keys.
func (r *Request) EstimateBytes() int { return callOptional(r.Kind().estimateBytes, r) }

// SummarizeWork returns what admission needs to know of the request, which must be valid.
func (r *Request) SummarizeWork() WorkSummary { return callOptional(r.Kind().summarizeWork, r) }

// GetWrittenRange returns the range of a write that any lock in it blocks.
func (r *Request) GetWrittenRange() (_ keys.Range, isRangeWrite bool) {
	return callOptional(r.Kind().getWrittenRange, r), r.Kind().getWrittenRange != nil
}

func callOptional[T any](function func(*Request) T, r *Request) (result T) {
	if function != nil {
		result = function(r)
	}
	return result
}
