package admission

import (
	"cmp"
	"slices"
	"sort"
)

// mergeByArrival adds items to queue, which is and stays in order of arrival. It moves only the part of queue that arrived after an item.
func mergeByArrival[T Item](queue, items []T) []T {
	compareArrivals := func(a, b T) int { return cmp.Compare(a.GetDeadline().Arrival, b.GetDeadline().Arrival) }
	end := len(queue)
	if queue = append(queue, items...); slices.IsSortedFunc(queue[max(end-1, 0):], compareArrivals) {
		return queue
	}
	for index, item := range slices.Backward(slices.SortedStableFunc(slices.Values(items), compareArrivals)) {
		start := sort.Search(end, func(queueIndex int) bool { return compareArrivals(queue[queueIndex], item) > 0 })
		copy(queue[start+index+1:], queue[start:end])
		queue[start+index], end = item, start
	}
	return queue
}
