package gateway

import pb "github.com/finchline/splitkv/api/splitkv/v1"

// isRepeatable reports whether a second attempt of the call cannot apply it twice.
func (c *call) isRepeatable() bool {
	if c.message == nil {
		_, sequence, _ := c.write.GetAttempt()
		return sequence != 0
	}
	return !c.isWrite() || c.message.WriteID() != nil
}

// prepareRepeat follows the loss of a repeatable call's forward, which may still apply. So a write obeys
// the rules of a client's retry: its next attempts are in doubt, and it ends with a logged result or as unknown.
func (c *call) prepareRepeat() {
	if !c.isWrite() {
		return
	}
	// The call's sender may still read its message.
	c.message, c.write = c.Request().CloneVT(), nil
	c.message.WriteID().InDoubt, c.class = true, c.class.ForAttempt(true)
	source := *c.origin
	source.responder = inDoubtResponder{c.responder}
	c.origin = &source
}

// inDoubtResponder also hides a LockWaiter's responder. A repeat that meets a lock therefore waits as a
// call of its own, and the waiter never executes its original, which is not in doubt, again.
type inDoubtResponder struct{ next Responder }

func (r inDoubtResponder) Respond(response *pb.Response) {
	if response.Outcome == pb.Outcome_OUTCOME_REJECTED {
		response.Outcome = pb.Outcome_OUTCOME_UNKNOWN
	}
	r.next.Respond(response)
}
