package reads

import "time"

const (
	// A replica is busy once its reads take busyWork of CPU time in one meterWindow, which is an eighth of a core, and
	// busyWorkPerCore for each further core of its node. Below that, spreading only adds a round trip and divides the clients' batches.
	meterWindow     = 200 * time.Millisecond
	busyWork        = meterWindow / 8
	busyWorkPerCore = meterWindow / 4
	// These estimate the CPU time of a read, its response included. See journal/follower-reads.md.
	cheapReadWork  = time.Microsecond
	costlyReadWork = 30 * time.Microsecond
	byteWork       = 3 * time.Nanosecond
)

// BusyMeter decides when one class of a replica's reads is worth spreading over the voters. The zero value is idle, on one core.
type BusyMeter struct {
	// CoreCount is that of the node.
	CoreCount                float64
	work, windowEnd, busyEnd time.Duration
}

// AddReads counts readCount reads, which returned byteCount bytes in all.
func (m *BusyMeter) AddReads(areCostly bool, readCount, byteCount int, now time.Duration) {
	if now >= m.windowEnd {
		m.work, m.windowEnd = 0, now+meterWindow
	}
	readWork := cheapReadWork
	if areCostly {
		readWork = costlyReadWork
	}
	m.work += time.Duration(readCount)*readWork + time.Duration(byteCount)*byteWork
	if m.work >= busyWork+time.Duration(max(m.CoreCount-1, 0)*float64(busyWorkPerCore)) {
		m.busyEnd = m.windowEnd + meterWindow
	}
}

// IsBusy reports whether the present or the previous window was busy.
func (m *BusyMeter) IsBusy(now time.Duration) bool { return now < m.busyEnd }
