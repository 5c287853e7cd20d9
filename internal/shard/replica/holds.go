package replica

// holdReason is one cause for which a leader proposes nothing.
type holdReason uint8

const (
	// holdEarlierTerms lasts until every entry of earlier terms has been applied.
	holdEarlierTerms holdReason = 1 << iota
	// holdInvalid follows the loss of an evaluation that later ones build on. It ends with the leader.
	holdInvalid
	// holdCutover lasts from the proposal of a commit entry on.
	holdCutover
	// holdTransfer lets the proposed entries commit before leadership moves.
	holdTransfer
	// holdFence lasts while a Fence is active.
	holdFence
)

// holdSet is the set of reasons that currently stop a leader's proposals.
type holdSet struct{ reasons holdReason }

func (s *holdSet) set(reason holdReason, isHeld bool) {
	if s.reasons &^= reason; isHeld {
		s.reasons |= reason
	}
}

func (s *holdSet) contains(reason holdReason) bool { return s.reasons&reason != 0 }

func (s *holdSet) isEmpty() bool { return s.reasons == 0 }
