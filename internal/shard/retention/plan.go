package retention

const (
	// Holds may take one diskShareDivisor-th of the space that the log and the free space have together.
	// The rest is for compactions, splits and snapshots.
	diskShareDivisor = 4
	// On any disk that is not low, holds may take minHoldFactor times Limits.RetainBytes.
	minHoldFactor = 8
	// A low disk keeps one lowDiskDivisor-th of Limits.RetainBytes.
	lowDiskDivisor = 8
)

// Limits are a node's settings.
type Limits struct {
	// RetainBytes, FlushBytes and HoldBytes bound the fields KeepBytes, FlushBytes and HoldBytes of a Plan.
	RetainBytes, FlushBytes, HoldBytes int64
	// IndexBytes is the memory for the locations of entries.
	IndexBytes int64
	// LowDiskBytes is the free space below which nothing is held.
	LowDiskBytes int64
}

// Usage is a node's current state.
type Usage struct {
	// DiskBytes includes the segments that wait for reuse, and UsedBytes does not.
	DiskBytes, UsedBytes        int64
	IndexBytes                  int64
	FreeBytes, MemoryTableBytes int64
}

// Plan divides a node's log by age. Each size counts from the log's end.
type Plan struct {
	// Stores flush the entries beyond FlushBytes. Those beyond KeepBytes stay
	// only for a hold, and those beyond HoldBytes only for an urgent one.
	FlushBytes, KeepBytes, HoldBytes int64
	IsDiskLow                        bool
	// IsOverLimit means that the node needs the space of the log beyond KeepBytes.
	IsOverLimit bool
}

// NewPlan returns the plan for a node with the given usage.
func NewPlan(limits Limits, usage Usage) Plan {
	diskShare := (usage.FreeBytes-limits.LowDiskBytes)/diskShareDivisor + usage.DiskBytes/diskShareDivisor
	plan := Plan{
		KeepBytes: limits.RetainBytes,
		HoldBytes: min(limits.HoldBytes, max(diskShare, minHoldFactor*limits.RetainBytes)),
		IsDiskLow: usage.FreeBytes < limits.LowDiskBytes,
	}
	// Small entries fill the index before the disk. Half of it is for holds.
	if indexShare := float64(usage.IndexBytes) / float64(limits.IndexBytes); indexShare > 0.5 {
		indexedBytes := int64(float64(usage.UsedBytes) / indexShare)
		plan.KeepBytes, plan.HoldBytes = min(plan.KeepBytes, indexedBytes/2), min(plan.HoldBytes, indexedBytes)
	}
	// A longer log is worth its space only while it saves large flushes.
	plan.FlushBytes = min(limits.FlushBytes, max(plan.KeepBytes, 4*usage.MemoryTableBytes))
	if plan.IsDiskLow {
		plan.KeepBytes /= lowDiskDivisor
		plan.FlushBytes, plan.HoldBytes = min(plan.FlushBytes, plan.KeepBytes), plan.KeepBytes
	}
	plan.IsOverLimit = plan.IsDiskLow || usage.UsedBytes > plan.HoldBytes
	return plan
}
