package splitkvv1

func estimateKeyBytes(keys [][]byte) (byteCount int) {
	for _, key := range keys {
		byteCount += RowOverheadBytes + len(key)
	}
	return byteCount
}

func (r *TxnRequest) countElements() ElementCounts {
	return ElementCounts{Messages: len(r.Conditions) + len(r.Mutations)}
}

func (r *TxnRequest) estimateBytes() (byteCount int) {
	for _, mutation := range r.Mutations {
		byteCount += RowOverheadBytes + len(mutation.Key) + len(mutation.Value)
	}
	for _, condition := range r.Conditions {
		byteCount += len(condition.Key) + len(condition.Value)
	}
	if r.Phase != nil {
		byteCount += r.Phase.SizeVT()
	}
	return byteCount
}

func (r *TxnRequest) summarizeWork() WorkSummary {
	work := WorkSummary{
		SetsTTL: len(r.IdempotencyKey) > 0 || r.Phase.HasParticipantTTL(), ReadsRecord: len(r.Conditions) > 0, OnlyDeletes: len(r.Mutations) > 0,
	}
	for _, mutation := range r.Mutations {
		work.AddMutation(mutation.Kind, len(mutation.Value), mutation.TtlMs)
	}
	return work
}

// AddMutation counts one mutation of a transaction.
func (w *WorkSummary) AddMutation(kind Mutation_Kind, valueBytes int, ttlMs uint64) {
	w.ValueBytes += valueBytes
	w.OnlyDeletes = w.OnlyDeletes && kind == Mutation_KIND_DELETE
	w.SetsTTL = w.SetsTTL || ttlMs != 0
	w.ReadsRecord = w.ReadsRecord || kind != Mutation_KIND_PUT
}

func (r *LoadRequest) countElements() ElementCounts {
	return ElementCounts{
		Messages: len(r.Records) + len(r.ConditionalRecords) + len(r.IdempotencyResults), Integers: len(r.ExpectedVersions),
		Keys: len(r.Mark.GetChildStarts()),
	}
}

func (r *LoadRequest) estimateBytes() (byteCount int) {
	for _, record := range r.ListRecords() {
		byteCount += RowOverheadBytes + len(record.Key) + len(record.Value)
	}
	for _, result := range r.IdempotencyResults {
		byteCount += RowOverheadBytes + result.SizeVT()
	}
	return byteCount + r.Mark.SizeVT()
}

func (r *LoadRequest) summarizeWork() WorkSummary {
	return WorkSummary{
		ValueBytes:  r.SizeVT(),
		SetsTTL:     len(r.IdempotencyResults) > 0 || r.Session.GetMissingResultsMs() > 0,
		ReadsRecord: len(r.ConditionalRecords) > 0,
	}
}
