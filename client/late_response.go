package client

import pb "github.com/finchline/splitkv/api/splitkv/v1"

// A repeat waits at the end of the leader's queue, or of a link's. If only its response counted,
// no write might be acknowledged for as long as that queue lasts, although they all apply.

type abandonedAttempt struct {
	connection *connection
	id         uint64
}

// rememberAttempt lets the current attempt finish a transaction or a read even after it has been abandoned.
// Each attempt of a read runs within its call, so any of their results is linearizable.
func (c *call) rememberAttempt() {
	// A query for the time cannot apply, so it has raised no doubt that its rejection could end.
	if c.Request.Kind().IsBulk || c.isInternal() || c.Request.IsWrite() && !c.retry.IsWrite {
		return
	}
	if c.connection.abandonedCalls == nil {
		c.connection.abandonedCalls = map[uint64]*call{}
	}
	c.connection.abandonedCalls[c.attemptID] = c
	c.abandonedAttempts = append(c.abandonedAttempts, abandonedAttempt{c.connection, c.attemptID})
}

func (c *call) forgetAttempts() {
	for _, attempt := range c.abandonedAttempts {
		delete(attempt.connection.abandonedCalls, attempt.id)
	}
	c.abandonedAttempts = nil
}

// handleLateResponse ends the call only for OUTCOME_APPLIED, which no other attempt can change.
func (d *dispatcher) handleLateResponse(connection *connection, response *pb.Response) {
	switch call := connection.abandonedCalls[response.Id]; {
	case call == nil:
	case response.Outcome == pb.Outcome_OUTCOME_APPLIED:
		d.finishCall(call, response)
	case response.Outcome == pb.Outcome_OUTCOME_REJECTED:
		delete(connection.abandonedCalls, response.Id)
		call.retry.RecordLateRejection()
	}
}
