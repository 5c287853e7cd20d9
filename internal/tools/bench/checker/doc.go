// Package checker judges a store's answers while a benchmark runs.
//
// A ten-minute run makes hundreds of millions of requests, so the history
// cannot be recorded and judged afterwards. Linearizability is a property of
// each key alone, and a key's history can be cut wherever no request on it is
// in flight. Registers checks each such segment as soon as it ends, and keeps
// only the state that it leads to. Two kinds of key have cheaper rules of their
// own: a Counter takes any number of concurrent increments, and Inserts keeps
// two bits for each key that is written once.
//
// A write whose outcome is unknown may take effect at any later time, or
// never. No check assumes either until an answer has shown which.
//
// Times are offsets on one monotonic clock of the benchmark's process. Only
// Report is safe for concurrent use.
package checker
