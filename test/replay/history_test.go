package replay

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/finchline/splitkv/client"
)

const (
	partitionCount = 4000
	seatCount      = 8
	never          = time.Duration(math.MaxInt64)
)

var startTime = time.Now()

func getTime() time.Duration { return time.Since(startTime) }

type writeID uint64

// corruptValue stands for a value that no write has.
const corruptValue writeID = math.MaxUint64

type outcome string

const (
	applied  outcome = "applied"
	conflict outcome = "conflict"
	rejected outcome = "rejected"
	unknown  outcome = "unknown"
)

// seatState is zero for an absent seat.
type seatState struct {
	writer  writeID
	version uint64
}

type write struct {
	id              writeID
	partition, seat int
	isDeletion      bool
	ttl             time.Duration
	// If isConditional, the seat must have expectedVersion, or be absent if that is zero.
	isConditional   bool
	expectedVersion uint64

	// The end of an unknown write is when a read settles it.
	start, end time.Duration
	outcome    outcome
	version    uint64
	counter    int
	current    seatState // of a conflict
}

// observation is one partition, as a read or a backup found it.
type observation struct {
	source     string
	start, end time.Duration
	counter    int
	seats      [seatCount]seatState
}

type partitionHistory struct {
	mutex        sync.Mutex
	writes       []*write
	observations []observation
	// lastVersions lets most conditions hold.
	lastVersions [seatCount]uint64
}

// clusterState is a backup, or the final scan.
type clusterState struct {
	partitions     [partitionCount]observation
	markerVersions map[writeID]uint64
}

func formatPartition(partition int) string  { return fmt.Sprintf("p%04d#", partition) }
func formatCounterKey(partition int) string { return formatPartition(partition) + "c" }
func formatSeatKey(partition, seat int) string {
	return formatPartition(partition) + "k" + strconv.Itoa(seat)
}

func formatMarkerKey(w *write) string { return fmt.Sprint(formatPartition(w.partition), "m", w.id) }

// makeValue returns 8 bytes to 64 KiB, of which half compress.
func makeValue(id writeID) []byte {
	random := rand.New(rand.NewPCG(uint64(id), 0))
	wordCount := random.IntN(300)
	if random.IntN(200) == 0 {
		wordCount = random.IntN(8 << 10)
	}
	value := binary.LittleEndian.AppendUint64(make([]byte, 0, 8+8*wordCount), uint64(id))
	for range wordCount / 2 {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64())
	}
	return value[:cap(value)]
}

func parseSeat(record client.Record) seatState {
	if record.Version == 0 {
		return seatState{}
	}
	if len(record.Value) >= 8 {
		if id := writeID(binary.LittleEndian.Uint64(record.Value)); bytes.Equal(record.Value, makeValue(id)) {
			return seatState{id, record.Version}
		}
	}
	return seatState{corruptValue, record.Version}
}

func parseKey(key string) (partition int, kind byte, number int) {
	partition, _ = strconv.Atoi(key[1:5])
	number, _ = strconv.Atoi(key[7:])
	return partition, key[6], number
}

func (o *observation) addRecord(record client.Record) {
	switch _, kind, number := parseKey(record.Key); kind {
	case 'c':
		o.counter, _ = strconv.Atoi(string(record.Value))
	case 'k':
		o.seats[number] = parseSeat(record)
	}
}

func (s *clusterState) addRecord(record client.Record) {
	if strings.HasPrefix(record.Key, rangeKeyPrefix) {
		return
	}
	if partition, kind, number := parseKey(record.Key); kind != 'm' {
		s.partitions[partition].addRecord(record)
	} else if s.markerVersions != nil {
		s.markerVersions[writeID(number)] = record.Version
	}
}
