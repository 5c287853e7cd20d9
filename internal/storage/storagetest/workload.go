package storagetest

import (
	"fmt"
	"math/rand/v2"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage"
)

// RowBytes is the size of a Workload's key and value together.
const RowBytes = 300

// Workload generates rows for benchmarks: incompressible values under seeded
// keys with a Zipf distribution, and under new keys.
type Workload struct {
	SeedRowCount int

	newKeyShare float64
	random      *rand.Rand
	zipf        *rand.Zipf
	noise       []byte
	key         []byte
}

// NewWorkload returns a workload over a store of seedBytes. A write has a new
// key with probability newKeyShare.
func NewWorkload(seed uint64, seedBytes int64, newKeyShare float64) *Workload {
	w := &Workload{SeedRowCount: int(seedBytes / RowBytes), newKeyShare: newKeyShare, noise: make([]byte, 8<<20)}
	w.random = rand.New(rand.NewPCG(seed, 0))
	w.zipf = rand.NewZipf(w.random, 1.1, 1, uint64(w.SeedRowCount-1))
	for index := range w.noise {
		w.noise[index] = byte(w.random.Uint32())
	}
	return w
}

// AppendSeedKey appends the store key of the seeded row with the given index.
func AppendSeedKey(buffer []byte, index int) []byte {
	return fmt.Appendf(keys.AppendRecordKey(buffer, nil), "seat/e42/sec%08d#s%02d", index/100, index%100)
}

// DrawSeedKey returns a key that is valid until the next call of a method.
// Hot keys are scattered over the whole store.
func (w *Workload) DrawSeedKey() []byte {
	w.key = AppendSeedKey(w.key[:0], int(w.zipf.Uint64()*2654435761%uint64(w.SeedRowCount)))
	return w.key
}

// DrawNewKey is like DrawSeedKey for a key that falls uniformly among the seeded keys.
func (w *Workload) DrawNewKey() []byte {
	w.key = fmt.Appendf(AppendSeedKey(w.key[:0], w.random.IntN(w.SeedRowCount)), "/%08x", w.random.Uint32())
	return w.key
}

func (w *Workload) drawValue(key []byte) []byte {
	return w.noise[w.random.IntN(len(w.noise)-RowBytes):][:RowBytes-len(key)]
}

// AppendEffects appends rowCount writes to effects.
func (w *Workload) AppendEffects(effects []byte, rowCount int) []byte {
	for range rowCount {
		drawKey := w.DrawSeedKey
		if w.random.Float64() < w.newKeyShare {
			drawKey = w.DrawNewKey
		}
		key := drawKey()
		effects = storage.AppendEffect(effects, key, nil, w.drawValue(key))
	}
	return effects
}

// WriteSeedTables writes the seeded rows to files in directory.
func (w *Workload) WriteSeedTables(t require.TestingT, engine *storage.Engine, directory string) (paths []string) {
	for index := 0; index < w.SeedRowCount; {
		path := fmt.Sprintf("%s/seed-%d", directory, len(paths))
		writer, err := engine.NewTableWriter(path)
		require.NoError(t, err)
		for ; err == nil && index < w.SeedRowCount && writer.ByteCount() < 32<<20; index++ {
			w.key = AppendSeedKey(w.key[:0], index)
			err = writer.Add(w.key, w.drawValue(w.key))
		}
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		paths = append(paths, path)
	}
	return paths
}
