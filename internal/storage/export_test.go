package storage

// NewTuningOptions lets a benchmark run plain Pebble with a store's settings.
var NewTuningOptions = newTuningOptions
