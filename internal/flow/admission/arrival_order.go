package admission

import (
	"cmp"
	"slices"
	"sort"
)

// mergeByArrival sorts queue, whose first sortedCount entries are in order of arrival. Of those, it moves only the ones that arrived after another entry.
func mergeByArrival[T Item](queue []senderEntry[T], sortedCount int) {
	compareArrivals := func(a, b senderEntry[T]) int { return cmp.Compare(a.arrival, b.arrival) }
	if slices.IsSortedFunc(queue[max(sortedCount-1, 0):], compareArrivals) {
		return
	}
	end := sortedCount
	for index, added := range slices.Backward(slices.SortedStableFunc(slices.Values(queue[end:]), compareArrivals)) {
		start := sort.Search(end, func(queueIndex int) bool { return queue[queueIndex].arrival > added.arrival })
		copy(queue[start+index+1:], queue[start:end])
		queue[start+index], end = added, start
	}
}
