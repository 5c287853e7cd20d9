package splitkvv1

import "time"

// DirectAdviceID is the ID of the RelayAdvice that names no relay.
const DirectAdviceID = 1

// IsRelayed reports whether the request's sender follows advice that names relays.
func (r *Request) IsRelayed() bool { return r.RelayAdviceId > DirectAdviceID }

// FirstKey returns the key whose owner serves the request, which must be valid.
func (r *Request) FirstKey() []byte {
	switch {
	case r.Txn != nil:
		return r.Txn.Mutations[0].Key
	case r.Get != nil:
		return r.Get.Keys[0]
	case len(r.Load.GetIdempotencyResults()) > 0:
		return r.Load.IdempotencyResults[0].Partition
	case r.Load != nil:
		return r.Load.ListRecords()[0].Key
	case r.GetRoutes != nil:
		return r.GetRoutes.Start
	default:
		return r.Scan.Start
	}
}

// ListRecords returns the records or the conditional records, whichever the load has.
func (r *LoadRequest) ListRecords() []*Record {
	if len(r.GetConditionalRecords()) > 0 {
		return r.ConditionalRecords
	}
	return r.GetRecords()
}

// IsWrite reports whether the request can change records.
func (r *Request) IsWrite() bool { return r.Txn != nil || r.Load != nil }

// WriteID returns the request's retry identity, or nil.
func (r *Request) WriteID() *WriteID {
	if r.Txn != nil {
		return r.Txn.WriteId
	}
	return r.Load.GetWriteId()
}

// RetryDelay returns the advised delay before a retry, or zero if f is nil.
func (f *Failure) RetryDelay() time.Duration {
	return time.Duration(f.GetRetryDelayMs()) * time.Millisecond
}
