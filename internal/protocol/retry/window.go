package retry

// Window assigns a client's write sequences and tracks its watermark, below
// which shards may forget results. The zero Window starts at sequence 1.
type Window struct {
	retired  uint64 // every sequence up to this one has finished
	finished []bool // for the sequences after retired
}

// BeginWrite returns the next sequence.
func (w *Window) BeginWrite() uint64 {
	w.finished = append(w.finished, false)
	return w.retired + uint64(len(w.finished))
}

// FinishWrite records that sequence will not be sent again.
func (w *Window) FinishWrite(sequence uint64) {
	w.finished[sequence-w.retired-1] = true
	for len(w.finished) > 0 && w.finished[0] {
		w.finished = w.finished[1:]
		w.retired++
	}
}

// GetWatermark returns the lowest sequence that may still be sent.
func (w *Window) GetWatermark() uint64 { return w.retired + 1 }
