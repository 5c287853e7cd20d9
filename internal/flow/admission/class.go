package admission

import pb "github.com/finchline/splitkv/api/splitkv/v1"

// Class separates a shard's requests by cost. Each class waits and is refused apart from
// the others, so that a bulk load delays no seat hold, and a flood of scans no get.
type Class uint8

// The classes.
const (
	SmallWrites Class = iota
	LargeWrites
	// InDoubtWrites are small, and may have applied. A refusal would end them as unknown, so in a
	// sender they wait behind no backlog of new writes. A leader serves them as SmallWrites.
	InDoubtWrites
	// InDoubtLargeWrites are to LargeWrites what InDoubtWrites are to SmallWrites.
	InDoubtLargeWrites
	CheapReads
	CostlyReads
	// UrgentRequests finish work that has been admitted. They need no credit, and no queue refuses them.
	UrgentRequests
	ClassCount
)

const (
	// MinLargeWriteBytes is the size from which a write is large.
	MinLargeWriteBytes = 16 << 10
	maxCheapKeyCount   = 128
)

// IsWrite reports whether c is a class of writes that need admission.
func (c Class) IsWrite() bool { return c <= InDoubtLargeWrites }

// IsInDoubt reports whether c is a class of writes that may have applied.
func (c Class) IsInDoubt() bool { return c == InDoubtWrites || c == InDoubtLargeWrites }

// IsCostly reports whether c is a class of large writes or costly reads.
func (c Class) IsCostly() bool {
	return c == LargeWrites || c == InDoubtLargeWrites || c == CostlyReads
}

// ForAttempt returns the class in a sender of an attempt of class c.
func (c Class) ForAttempt(isInDoubt bool) Class {
	switch {
	case isInDoubt && c == SmallWrites:
		return InDoubtWrites
	case isInDoubt && c == LargeWrites:
		return InDoubtLargeWrites
	}
	return c
}

// GetClass returns the class of request, whose Item.GetSize is size.
func GetClass(request *pb.Request, size int) Class {
	switch kind := request.Kind(); {
	case kind.BypassesAdmission:
		return UrgentRequests
	case kind.IsWrite:
		return GetWriteClass(size)
	case !kind.ReadsRange && request.CountElements().Keys <= maxCheapKeyCount:
		return CheapReads
	}
	return CostlyReads
}

// GetWriteClass is GetClass for a write that needs admission.
func GetWriteClass(size int) Class {
	if size >= MinLargeWriteBytes {
		return LargeWrites
	}
	return SmallWrites
}
