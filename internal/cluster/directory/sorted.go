package directory

import "slices"

// sortedMap is a map that iterates in key order, as a repeatable simulation
// requires. IDs mostly arrive in ascending order, so an insert is an append.
type sortedMap[K ~uint64, V any] struct {
	keys   []K
	values []*V
}

// get returns nil if key is absent.
func (m *sortedMap[K, V]) get(key K) *V {
	if index, found := slices.BinarySearch(m.keys, key); found {
		return m.values[index]
	}
	return nil
}

// getOrCreate inserts a zero value if key is absent.
func (m *sortedMap[K, V]) getOrCreate(key K) *V {
	index, found := slices.BinarySearch(m.keys, key)
	if !found {
		m.keys, m.values = slices.Insert(m.keys, index, key), slices.Insert(m.values, index, new(V))
	}
	return m.values[index]
}

func (m *sortedMap[K, V]) delete(key K) {
	if index, found := slices.BinarySearch(m.keys, key); found {
		m.keys, m.values = slices.Delete(m.keys, index, index+1), slices.Delete(m.values, index, index+1)
	}
}

// retain calls keep for each entry, and deletes those for which it returns false.
func (m *sortedMap[K, V]) retain(keep func(K, *V) bool) {
	count := 0
	for index, key := range m.keys {
		if keep(key, m.values[index]) {
			m.keys[count], m.values[count] = key, m.values[index]
			count++
		}
	}
	clear(m.values[count:])
	m.keys, m.values = m.keys[:count], m.values[:count]
}
