package reads

import "time"

const (
	// A replica is busy once its reads take busyWork of CPU time in one meterWindow: an eighth of a core.
	meterWindow = 200 * time.Millisecond
	busyWork    = meterWindow / 8
	// These estimate the CPU time of a read, its response included. See journal/follower-reads.md.
	cheapReadWork  = time.Microsecond
	costlyReadWork = 30 * time.Microsecond
	byteWork       = 3 * time.Nanosecond
)

// BusyMeter decides when one class of a replica's reads is worth spreading over the voters. The zero value is idle.
type BusyMeter struct{ work, windowEnd, busyEnd time.Duration }

// AddReads counts readCount reads, which returned byteCount bytes in all.
func (m *BusyMeter) AddReads(areCostly bool, readCount, byteCount int, now time.Duration) {
	if now >= m.windowEnd {
		m.work, m.windowEnd = 0, now+meterWindow
	}
	readWork := cheapReadWork
	if areCostly {
		readWork = costlyReadWork
	}
	if m.work += time.Duration(readCount)*readWork + time.Duration(byteCount)*byteWork; m.work >= busyWork {
		m.busyEnd = m.windowEnd + meterWindow
	}
}

// IsBusy reports whether the present or the previous window has reached busyWork.
func (m *BusyMeter) IsBusy(now time.Duration) bool { return now < m.busyEnd }
