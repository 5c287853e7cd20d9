package splitkvv1

import "time"

// DirectAdviceID is the ID of the RelayAdvice that names no relay.
const DirectAdviceID = 1

// IsRelayed reports whether the request's sender uses a gateway or a relay by choice.
func (r *Request) IsRelayed() bool { return r.ViaGateway || r.RelayAdviceId > DirectAdviceID }

func (r *LoadRequest) getFirstKey() []byte {
	if r.Mark != nil {
		return r.Mark.Start
	}
	if len(r.IdempotencyResults) > 0 {
		return r.IdempotencyResults[0].Partition
	}
	return r.ListRecords()[0].Key
}

// ListRecords returns the records or the conditional records, whichever the load has.
func (r *LoadRequest) ListRecords() []*Record {
	if len(r.GetConditionalRecords()) > 0 {
		return r.ConditionalRecords
	}
	return r.GetRecords()
}

// RetryDelay returns the advised delay before a retry, or zero if f is nil.
func (f *Failure) RetryDelay() time.Duration {
	return time.Duration(f.GetRetryDelayMs()) * time.Millisecond
}
