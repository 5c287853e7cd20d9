package diskio

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func openTestWitness(t testing.TB, path string) *FileWitness {
	witness, err := OpenWitness(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, witness.Close()) })
	return witness
}

func TestWitnessReturnsLastStoredValues(t *testing.T) {
	for _, witness := range []Witness{&MemoryWitness{}, openTestWitness(t, filepath.Join(t.TempDir(), "witness"))} {
		_, _, ok := witness.Load()
		require.False(t, ok)
		for _, expected := range [][2]uint64{{0, 0}, {7, 1}, {7, 2}, {8, 1}} {
			witness.Store(expected[0], expected[1])
			epoch, position, ok := witness.Load()
			require.True(t, ok)
			require.Equal(t, expected, [2]uint64{epoch, position})
		}
	}
}

func TestWitnessOfAnotherBootIsUnknown(t *testing.T) {
	path := filepath.Join(t.TempDir(), "witness")
	earlier := openTestWitness(t, path)
	earlier.stamp += 2
	earlier.Store(1, 1)
	_, _, ok := openTestWitness(t, path).Load()
	require.False(t, ok)
}

func TestKilledProcessLeavesNoMixedValues(t *testing.T) {
	const pathVariable, positionsPerEpoch = "TEST_WITNESS_PATH", 8
	if path := os.Getenv(pathVariable); path != "" {
		witness := openTestWitness(t, path)
		for position := range uint64(1 << 32) {
			witness.Store(position/positionsPerEpoch, position)
			if position == positionsPerEpoch {
				fmt.Println("stored")
			}
		}
		return
	}
	knownCount := 0
	for range 40 {
		path := filepath.Join(t.TempDir(), "witness")
		command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), pathVariable+"="+path)
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		require.True(t, bufio.NewScanner(output).Scan())
		require.NoError(t, command.Process.Kill())
		require.ErrorContains(t, command.Wait(), "killed")

		if epoch, position, ok := openTestWitness(t, path).Load(); ok {
			knownCount++
			require.GreaterOrEqual(t, position, uint64(positionsPerEpoch))
			require.Equal(t, position/positionsPerEpoch, epoch)
		}
	}
	require.Positive(t, knownCount)
}

func TestOpenWitnessRefusesSymbolicLink(t *testing.T) {
	directory := t.TempDir()
	link := filepath.Join(directory, "link")
	require.NoError(t, os.Symlink(filepath.Join(directory, "target"), link))
	_, err := OpenWitness(link)
	require.ErrorContains(t, err, link)
}

func TestDefaultWitnessPathDependsOnAbsolutePath(t *testing.T) {
	directory := t.TempDir()
	t.Chdir(directory)
	require.Equal(t, DefaultWitnessPath(filepath.Join(directory, "a")), DefaultWitnessPath("./a/"))
	require.NotEqual(t, DefaultWitnessPath("a"), DefaultWitnessPath("b"))
}

func BenchmarkWitnessStore(b *testing.B) {
	witness := openTestWitness(b, filepath.Join(b.TempDir(), "witness"))
	for position := uint64(0); b.Loop(); position++ {
		witness.Store(1, position)
	}
}
