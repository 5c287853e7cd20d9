package replica

import (
	"errors"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/flow/latency"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/reads"
	"github.com/finchline/splitkv/internal/shard/txntable"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/scangarbage"
)

// readClass separates reads by cost, so that a flood of scans delays no get.
type readClass int

const (
	cheapReads readClass = iota
	costlyReads
	readClassCount
)

const (
	maxStepCallCount = 128
	// From minPrefetchedCalls on, the cache misses of a step's gets overlap.
	minPrefetchedCalls = 4
	// maxJobBytes bounds the keys of one job to a few hundred.
	maxJobBytes = 16 << 10
	// A response is charged once its size is known. Until then its task holds up to
	// 3 MiB of records, and the blocks that it reads, so memory bounds the number of tasks.
	memoryBytesPerCheapTask  = 32 << 20
	memoryBytesPerCostlyTask = 128 << 20

	// readTimeSlice is short, because sending a read's response takes longer than serving it, and does not yield.
	readTimeSlice = 300 * time.Microsecond
	// Each yield lets every other shard run a small round. With readTimeSlice, those took a fifth of an overloaded
	// leader's rate; without yields, its Raft messages were so late that its followers replaced it. See journal/credits.md.
	// Each step of another shard's write waits for one slice, and for the entries that it leads to.
	fetchTimeSlice = time.Millisecond
)

// A job takes up to jobCallCounts reads, and serves up to stepCallCounts before another shard's turn.
var (
	jobCallCounts  = [readClassCount]int{128, 4}
	stepCallCounts = [readClassCount]int{maxStepCallCount, 1}
)

// ReadSchedulers run the reads of all of a node's shards.
type ReadSchedulers [readClassCount]*admission.Scheduler

// NewReadSchedulers gives costly reads half of the cores; sending their responses takes
// most of the rest. Cheap reads get more tasks than cores, because they wait for the disk.
func NewReadSchedulers(runtime env.Runtime, limits budget.Limits) ReadSchedulers {
	return ReadSchedulers{
		cheapReads:  admission.NewScheduler(runtime, countCheapTasks(limits), readTimeSlice),
		costlyReads: admission.NewScheduler(runtime, max(1, min(int(limits.CoreCount/2), int(limits.MemoryBytes/memoryBytesPerCostlyTask))), readTimeSlice),
	}
}

// NewFetchScheduler returns the Scheduler for the fetches of writes.
func NewFetchScheduler(runtime env.Runtime, limits budget.Limits) *admission.Scheduler {
	return admission.NewScheduler(runtime, countCheapTasks(limits), fetchTimeSlice)
}

func countCheapTasks(limits budget.Limits) int {
	return max(16, min(int(4*limits.CoreCount), int(limits.MemoryBytes/memoryBytesPerCheapTask)))
}

func getReadClass(call Call) readClass {
	if admission.GetClass(call.Request(), call.GetSize()) == admission.CheapReads {
		return cheapReads
	}
	return costlyReads
}

// confirmedReads holds one class of a replica's reads from their confirmation on.
type confirmedReads struct {
	queue    *admission.Queue[Call]
	flow     admission.Flow
	jobCount int
	meter    reads.BusyMeter
}

// readJob serves reads off the Raft queue.
type readJob struct {
	replica *Replica
	shard   *pb.Shard
	store   *storage.Store
	txns    *txntable.Applied
	reader  kv.Reader
	class   readClass
	// Without mayPin, a read that needs a pinned snapshot or a sweep sets needsLeader, and counts as due.
	mayPin, needsLeader bool
	// isBusy makes the first response of each step ask its receiver to spread reads.
	isBusy bool
	// These are left for the Raft queue to end.
	due, expired, failed     []Call
	servedCount, servedBytes int
}

// readExecutor runs the confirmed reads of a leader or a follower.
type readExecutor struct {
	replica *Replica
	classes [readClassCount]confirmedReads
	mayPin  bool
	// onJobDone runs on the Raft queue, and ends the calls that the job has not served.
	onJobDone func(*readJob)
}

func newReadExecutor(r *Replica, mayPin bool, onJobDone func(*readJob)) readExecutor {
	e := readExecutor{replica: r, mayPin: mayPin, onJobDone: onJobDone}
	for class := range e.classes {
		e.classes[class].queue = admission.NewQueue[Call](r.shared.Budget.Queues)
		e.classes[class].meter.CoreCount = r.shared.Budget.Limits.CoreCount
	}
	return e
}

func (e *readExecutor) updateQueues() {
	for class := range e.classes {
		e.classes[class].queue.Update()
	}
}

func (e *readExecutor) pushConfirmed(call Call) *pb.Failure {
	return e.classes[getReadClass(call)].queue.Push(call)
}

// removeConfirmed removes the confirmed reads that no job has taken.
func (e *readExecutor) removeConfirmed() []Call {
	return append(e.classes[cheapReads].queue.RemoveAll(), e.classes[costlyReads].queue.RemoveAll()...)
}

func (e *readExecutor) isIdle() bool {
	count := 0
	for class := range e.classes {
		count += e.classes[class].queue.Len() + e.classes[class].jobCount
	}
	return count == 0
}

// startJobs keeps the schedulers supplied, and returns the calls whose deadlines have passed.
func (e *readExecutor) startJobs(now time.Duration, getReadTime func() ids.Timestamp) (expired []Call) {
	var readTime ids.Timestamp
	for class := range readClassCount {
		reads := &e.classes[class]
		for reads.queue.Len() > 0 && reads.jobCount < e.replica.shared.ReadSchedulers[class].GetJobLimit() {
			if readTime == 0 {
				readTime = getReadTime()
			}
			calls, _, skipped := reads.queue.Pop(jobCallCounts[class], maxJobBytes, now)
			if expired = append(expired, skipped...); len(calls) > 0 {
				e.startJob(calls, readTime)
			}
		}
	}
	return expired
}

// isWorthSpreading keeps gets on a leader that has idle cores: dividing a client's batches costs both ends more
// than the gets do. Scans get only a part of the cores, and a follower has reads only while they are spread.
func (e *readExecutor) isWorthSpreading(class readClass) bool {
	r := e.replica
	return e.classes[class].meter.IsBusy(r.shared.Runtime.Elapsed()) &&
		(class == costlyReads || r.leader == nil || r.shared.Host.GetResourceSignals().HasNoIdleCore())
}

// startJob takes calls of one class.
func (e *readExecutor) startJob(calls []Call, now ids.Timestamp) {
	class := getReadClass(calls[0])
	r, reads := e.replica, &e.classes[class]
	job := &readJob{
		replica: r, shard: r.applied.Shard, class: class, mayPin: e.mayPin,
		store: r.applied.store, txns: r.applied.txns, reader: kv.Reader{Range: r.applied.Shard.Range(), Now: now},
	}
	job.reader.LatestExpiry = r.applied.LatestExpiry
	job.isBusy = (e.isWorthSpreading(class) || r.shared.Config.SpreadsAllReads) &&
		r.applied.Shard.ShardID() != ids.SystemShard && r.shared.Host.GetClusterVersion().Allows(ids.FeatureFollowerReads)
	reads.jobCount++
	r.shared.ReadSchedulers[class].Submit(&reads.flow, func() (isDone bool) {
		r.shared.Runtime.HitFailpoint("read.before")
		count := min(len(calls), stepCallCounts[class])
		job.serveCalls(calls[:count])
		if calls = calls[count:]; len(calls) > 0 {
			return false
		}
		r.queue.Post(func() {
			// Spreading does not speed up a reader that has the shard to itself.
			if reads.jobCount--; reads.jobCount > 0 || job.servedCount > 1 {
				reads.meter.AddReads(class == costlyReads, job.servedCount, job.servedBytes, r.shared.Runtime.Elapsed())
			}
			e.onJobDone(job)
		})
		return true
	})
}

func (j *readJob) serveCalls(calls []Call) {
	r, txns := j.replica, j.txns.GetRevision()
	snapshot, err := r.openSnapshot(j.store)
	if errors.Is(err, errNotLeader) {
		reroute(calls)
		return
	} else if err != nil {
		j.failed = append(j.failed, calls...)
		return
	}
	defer snapshot.Close()
	snapshot.VisitsDeletions, j.reader.Locks = true, txns.GetTableAt(snapshot.Mark().Index)
	j.reader.Source, j.reader.LogTime = snapshot, snapshot.Mark().LogTime
	j.reader.LatestExpiry = max(j.reader.LatestExpiry, ids.Timestamp(r.applier.visibleExpiry.Load()))
	j.reader.PinSource = func() uint64 {
		if j.needsLeader = !j.mayPin; j.needsLeader {
			return 0
		}
		return r.shared.Engine.Pins.Add(snapshot, j.reader.Range)
	}
	j.reader.OnSkippedRows = j.recordSkippedRows
	if len(calls) >= minPrefetchedCalls {
		prefetchFirstKeys(snapshot, calls)
	}
	now, served := r.shared.Runtime.Elapsed(), calls[:0]
	// A call belongs to its caller again once it has been answered.
	servedKeys := make([][]byte, 0, maxStepCallCount)
	for _, call := range calls {
		if now > call.GetDeadline().GetExpiry() {
			j.expired = append(j.expired, call)
			continue
		}
		if call.DeferUnlessRoom() {
			continue
		}
		switch response, err := j.readRequest(call.Request()); {
		// Only on the leader's node can a waiting read hold back the later prepares that would starve it.
		case j.needsLeader || !j.mayPin && response.GetFailure().IsLocked():
			j.due, j.needsLeader = append(j.due, call), false
		case err == nil:
			served, servedKeys = append(served, call), append(servedKeys, call.GetFirstKey())
			j.countResponse(response)
			response.SpreadReads = j.isBusy && len(served) == 1
			call.Respond(response)
		case errors.Is(err, kv.ErrExpiryPending):
			j.due = append(j.due, call)
		default:
			r.handleStoreError(err)
			j.failed = append(j.failed, call)
		}
		r.shared.Budget.PaceAllocation(j.reader.CopiedBytes)
		j.reader.CopiedBytes = 0
	}
	r.shared.Counters.Reads.Add(int64(len(served)))
	end := r.shared.Runtime.Elapsed()
	r.recordServed(j.shard, served, func(index int) []byte { return servedKeys[index] }, latency.Stages{latency.Reading: end - now}, end)
}

func prefetchFirstKeys(snapshot *storage.Snapshot, calls []Call) {
	const typicalKeyBytes = 48
	storeKeys, buffer := make([][]byte, len(calls)), make([]byte, 0, len(calls)*typicalKeyBytes)
	for index, call := range calls {
		start := len(buffer)
		buffer = keys.AppendRecordKey(buffer, call.GetFirstKey())
		storeKeys[index] = buffer[start:]
	}
	snapshot.Prefetch(storeKeys)
}

// recordSkippedRows passes a follower's scan of many expired rows on to the leader, which alone can purge them.
func (j *readJob) recordSkippedRows(span keys.Span, counts scangarbage.Counts) {
	j.store.RecordSkippedRows(span, counts)
	j.needsLeader = j.needsLeader || !j.mayPin && counts.IsSlowedByExpiries()
}

// readRequest reads the snapshot that request continues, if the node still has it, and otherwise the job's.
func (j *readJob) readRequest(request *pb.Request) (*pb.Response, error) {
	id, pins := kv.GetSnapshotID(request), j.replica.shared.Engine.Pins
	if id == 0 {
		return j.reader.Read(request)
	}
	pinned := pins.Open(id, request.FirstKey())
	if pinned == nil {
		return j.reader.Read(request)
	}
	defer pinned.Close()
	isFinished := true
	// Now stays zero: a record that has expired since is still part of the snapshot.
	reader := kv.Reader{Source: pinned, Range: j.reader.Range, LogTime: pinned.Mark().LogTime, SnapshotID: id, OnSkippedRows: j.reader.OnSkippedRows}
	reader.PinSource = func() uint64 {
		isFinished = false
		return id
	}
	response, err := reader.Read(request)
	j.reader.CopiedBytes += reader.CopiedBytes
	if err != nil {
		// The snapshot may be a split parent's, so err says nothing of this replica's store.
		pins.Remove(id)
		return j.reader.Read(request)
	}
	if isFinished {
		pins.MarkFinished(id)
	}
	return response, nil
}

func (j *readJob) countResponse(response *pb.Response) {
	j.servedCount++
	for _, record := range response.Records {
		j.servedBytes += len(record.Key) + len(record.Value)
	}
}
