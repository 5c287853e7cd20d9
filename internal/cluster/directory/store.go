package directory

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
)

const (
	// keyPrefix puts every record in one partition, so any of them can share a transaction.
	keyPrefix = "directory#"
	// maxBatchWrites leaves room for the head's condition and write.
	maxBatchWrites  = pb.MaxTxnOperations - 2
	storeRetryDelay = 100 * time.Millisecond
)

type recordKind byte

const (
	// headRecord sorts first, so a scan reads it no later than any other record.
	headRecord     recordKind = 'h'
	nodeRecord     recordKind = 'n'
	routeRecord    recordKind = 'r'
	settingsRecord recordKind = 's'
	eventRecord    recordKind = 'v' // from cluster version 2
	splitRecord    recordKind = 'x'
)

type recordID struct {
	kind   recordKind
	number uint64
}

func (id recordID) encodeKey() []byte {
	return binary.BigEndian.AppendUint64(append([]byte(keyPrefix), byte(id.kind)), id.number)
}

func getRecordID(entry *directorypb.Entry) recordID {
	switch {
	case entry.Node != nil:
		return recordID{nodeRecord, entry.Node.Id}
	case entry.Route != nil:
		return recordID{routeRecord, entry.Route.GetShard().GetId()}
	default:
		return recordID{kind: settingsRecord}
	}
}

// store writes one leader's records to the system shard, in order.
//
// Every transaction requires the head to hold the value that this store last
// wrote, and replaces it with a value that was never used before. That one rule
// fences a deposed leader, makes a retry after an unknown outcome apply at most
// once, and proves that the records scanned at start-up are current.
type store struct {
	service *Service
	term    ids.Term
	// isClosed means that the store has lost, or given up, the right to write.
	isClosed bool

	// head has the counters as allocated, which may be ahead of the stored ones.
	head         *directorypb.Head
	storedHead   []byte // nil if the system shard is empty
	lastRevision uint64 // as assigned
	queue        []write
	isWriting    bool
}

// write is one element of the queue. Each field may be nil.
type write struct {
	mutation *pb.Mutation
	entry    *directorypb.Entry // enters the feed once it is durable
	done     func()
}

// contents is the result of a scan.
type contents struct {
	entries []*directorypb.Entry // in revision order
	splits  []*pb.Split
	events  []*pb.Event
}

// open reads every record and takes over the head. It calls done only if that
// succeeds; otherwise the store closes.
func (s *store) open(done func(*contents)) {
	s.head = &directorypb.Head{}
	s.scan([]byte(keyPrefix), &contents{}, func(c *contents) {
		slices.SortFunc(c.entries, func(a, b *directorypb.Entry) int { return cmp.Compare(a.Revision, b.Revision) })
		// The founders start with the plan in their feeds, and the first leaders store it.
		feed := &s.service.cache.feed
		for _, entry := range feed.entries[findRevision(feed.entries, s.head.Revision):] {
			c.entries = append(c.entries, entry)
			s.queue = append(s.queue, write{mutation: newPut(getRecordID(entry), entry), entry: entry})
			s.head.LastShardId = max(s.head.LastShardId, entry.Route.GetShard().GetId())
		}
		s.lastRevision = max(s.head.Revision, feed.revision)
		s.sync(func() {
			s.service.cache.applyPage(&directorypb.Page{Through: s.lastRevision, Entries: c.entries})
			done(c)
		})
	})
}

func (s *store) close() { s.isClosed = true }

func (s *store) scan(start []byte, c *contents, done func(*contents)) {
	// Only a scan with a limit may divide the partition. The pages need no common snapshot, because the head's condition covers them all.
	request := &pb.Request{Scan: &pb.ScanRequest{Start: start, End: keys.PrefixEnd([]byte(keyPrefix)), Limit: pb.MaxScanLimit}}
	s.execute(request, func(response *pb.Response) {
		for _, record := range response.Records {
			if err := s.decodeRecord(record, c); err != nil {
				// The store stays open but idle: another attempt would read the same record.
				s.service.options.Logger.Error("cannot lead the directory", "key", record.Key, "error", err)
				return
			}
		}
		switch {
		case ids.Term(s.head.Term) > s.term:
			s.close()
		case len(response.NextStart) > 0:
			s.scan(response.NextStart, c, done)
		default:
			done(c)
		}
	})
}

func (s *store) decodeRecord(record *pb.Record, c *contents) error {
	switch recordKind(record.Key[len(keyPrefix)]) {
	case headRecord:
		s.storedHead = bytes.Clone(record.Value)
		if err := s.head.UnmarshalVT(record.Value); err != nil || s.head.Format <= format {
			return err
		}
		return fmt.Errorf("the system shard has format %d; this version reads up to %d", s.head.Format, format)
	case eventRecord:
		event := &pb.Event{}
		c.events = append(c.events, event)
		return event.UnmarshalVT(record.Value)
	case splitRecord:
		split := &pb.Split{}
		c.splits = append(c.splits, split)
		return split.UnmarshalVT(record.Value)
	default:
		entry := &directorypb.Entry{}
		c.entries = append(c.entries, entry)
		return entry.UnmarshalVT(record.Value)
	}
}

// publish stores entry under the next revision, then adds it to the feed.
func (s *store) publish(entry *directorypb.Entry) {
	s.lastRevision++
	entry.Revision = s.lastRevision
	s.enqueue(write{mutation: newPut(getRecordID(entry), entry), entry: entry})
}

func (s *store) putSplit(split *pb.Split) {
	s.enqueue(write{mutation: newPut(recordID{splitRecord, split.Id}, split)})
}

func (s *store) delete(id recordID) {
	s.enqueue(write{mutation: &pb.Mutation{Kind: pb.Mutation_KIND_DELETE, Key: id.encodeKey()}})
}

// sync calls done once the counters and all earlier writes are durable. It
// always writes the head, so done also proves that this leader is current.
func (s *store) sync(done func()) { s.enqueue(write{done: done}) }

func (s *store) enqueue(w write) {
	s.queue = append(s.queue, w)
	if !s.isWriting {
		s.isWriting = true
		s.service.post(s.writeBatch) // Posted, so that the writes of the current task share a batch.
	}
}

func (s *store) writeBatch() {
	batch := s.queue[:min(len(s.queue), maxBatchWrites)]
	s.queue = s.queue[len(batch):]
	page := &directorypb.Page{After: s.head.Revision}
	txn := &pb.TxnRequest{}
	for _, w := range batch {
		if w.mutation != nil {
			txn.Mutations = append(txn.Mutations, w.mutation)
		}
		if w.entry != nil {
			page.Entries, s.head.Revision = append(page.Entries, w.entry), w.entry.Revision
		}
	}
	page.Through = s.head.Revision
	s.head.Format, s.head.Term = format, uint64(s.term)
	s.head.Sequence++
	headPut := newPut(recordID{kind: headRecord}, s.head)
	condition := &pb.Condition{Kind: pb.Condition_KIND_VALUE_EQUALS, Key: headPut.Key, Value: s.storedHead}
	if s.storedHead == nil {
		condition.Kind = pb.Condition_KIND_ABSENT
	}
	txn.Conditions, txn.Mutations = []*pb.Condition{condition}, append(txn.Mutations, headPut)

	s.execute(&pb.Request{Txn: txn}, func(response *pb.Response) {
		// A conflict with this very value means that an earlier attempt applied.
		if response.Outcome == pb.Outcome_OUTCOME_CONFLICT && !bytes.Equal(response.Current.GetValue(), headPut.Value) {
			s.close()
			return
		}
		s.storedHead = headPut.Value
		if s.service.cache.applyPage(page) {
			s.service.downstream.pushIfDue()
		}
		for _, w := range batch {
			if w.done != nil {
				w.done()
			}
		}
		if s.isWriting = len(s.queue) > 0; s.isWriting {
			s.writeBatch()
		}
	})
}

// execute repeats request until it applies or conflicts, or the store closes.
func (s *store) execute(request *pb.Request, done func(*pb.Response)) {
	if s.isClosed {
		return
	}
	s.service.options.Host.ExecuteSystem(request.CloneVT(), func(response *pb.Response) {
		s.service.post(func() {
			switch {
			case s.isClosed:
			case response.Outcome == pb.Outcome_OUTCOME_APPLIED || response.Outcome == pb.Outcome_OUTCOME_CONFLICT:
				done(response)
			default:
				s.service.options.Logger.Debug("retrying a system shard request",
					"outcome", response.Outcome, "error", response.Failure.GetMessage())
				s.service.after(storeRetryDelay, func() { s.execute(request, done) })
			}
		})
	})
}

func newPut(id recordID, message interface{ MarshalVT() ([]byte, error) }) *pb.Mutation {
	return &pb.Mutation{Kind: pb.Mutation_KIND_PUT, Key: id.encodeKey(), Value: encode(message)}
}
