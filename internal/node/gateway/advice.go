package gateway

import "github.com/finchline/splitkv/internal/shard/replica"

// attachAdvice counts the calls of a shard that this node leads, and gives its
// relay advice to those whose senders follow another.
func (g *Gateway) attachAdvice(calls []replica.Call) {
	advice, advisableCount := g.FanIn.GetRelayAdvice(), 0
	for _, element := range calls {
		if c := element.(*call); c.RelayAdviceID != 0 {
			if advisableCount++; c.RelayAdviceID != advice.GetId() {
				c.advice = advice
			}
		}
	}
	g.FanIn.CountLed(len(calls), advisableCount)
}
