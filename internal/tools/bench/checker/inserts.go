package checker

import "github.com/finchline/splitkv/internal/base/ids"

// Bitset is a growing set of small integers. The zero value is empty.
type Bitset []uint64

// Add inserts index.
func (b *Bitset) Add(index int) {
	for index/64 >= len(*b) {
		*b = append(*b, 0)
	}
	(*b)[index/64] |= 1 << (index % 64)
}

// Contains reports whether index was added.
func (b *Bitset) Contains(index int) bool {
	return index/64 < len(*b) && (*b)[index/64]&(1<<(index%64)) != 0
}

// Inserts checks keys that each get one put-if-absent. An insert whose outcome
// is unknown needs no End call. The zero value has no keys.
type Inserts struct {
	// versions holds the low bits of each applied insert's version.
	versions         []uint32
	applied, refused Bitset
}

// GetKeyCount returns the number of inserts begun.
func (i *Inserts) GetKeyCount() int { return len(i.versions) }

// BeginInsert returns the index of a new key.
func (i *Inserts) BeginInsert() (key int) {
	i.versions = append(i.versions, 0)
	return len(i.versions) - 1
}

// EndApplied ends an insert that was acknowledged with version.
func (i *Inserts) EndApplied(key int, version ids.Version) {
	i.applied.Add(key)
	i.versions[key] = uint32(version)
}

// EndRefused ends an insert that certainly had no effect.
func (i *Inserts) EndRefused(key int) { i.refused.Add(key) }

// EndConflict ends an insert whose condition failed. Nothing else writes the
// key, so the insert conflicted with its own earlier attempt.
func (i *Inserts) EndConflict() *Violation {
	return newViolation(RepeatedWrite, "the only write of a new key got a conflict")
}

// CheckFinal checks a key that was read after all other requests ended. version is zero if it is absent.
func (i *Inserts) CheckFinal(key int, version ids.Version) *Violation {
	switch isPresent := version != 0; {
	case !isPresent && i.applied.Contains(key):
		return newViolation(LostWrite, "an acknowledged insert is absent from the final scan")
	case isPresent && i.refused.Contains(key):
		return newViolation(PhantomWrite, "a refused insert is present in the final scan")
	case i.applied.Contains(key) && uint32(version) != i.versions[key]:
		return newViolation(RepeatedWrite, "the final scan has another version of an insert than was acknowledged")
	}
	return nil
}
