package simulation

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/node/gateway"
	"github.com/finchline/splitkv/internal/protocol/nodeselect"
	"github.com/finchline/splitkv/internal/protocol/retry"
	"github.com/finchline/splitkv/internal/shard/kv"
)

const (
	firstAttemptTimeout = time.Second
	// requestTimeout outlasts the faults of a run.
	requestTimeout = time.Minute
)

// Send makes one attempt through m, with no retry and no entry in the history.
// done is not called if the process is down or dies first.
func (m *Machine) Send(request *pb.Request, done func(*pb.Response)) {
	c, receiver, isAnswered := m.cluster, m.running, false
	m.Call(func(n *node.Node) {
		n.ExecuteBatch(transmitRequest(request), gateway.ResponderFunc(func(response *pb.Response) {
			if receiver.isDead {
				return
			}
			if isAnswered {
				c.Failf("%s answered {%v} twice", m.Name, request)
			}
			isAnswered, response = true, response.CloneVT()
			c.After(c.DrawDuration(minLinkDelay, maxLinkDelay), func() { done(response) })
		}))
	})
}

// transmitRequest returns request as a node decodes it from a client's frame.
func transmitRequest(request *pb.Request) (batch kv.RequestBatch) {
	encoded, _ := request.MarshalVT() // cannot fail
	lease := kv.RequestDecoders.Acquire(len(encoded))
	defer kv.RequestDecoders.Release(lease)
	if err := lease.Slabs.AppendRequest(&batch, encoded); err != nil {
		panic(err)
	}
	return batch
}

// Client retries requests by the rules of the Go client. It suffers the
// Network's rates of loss and reordering, but no Block or Filter.
type Client struct {
	// Gateway, if set, receives every attempt. Otherwise the first goes to a random machine.
	Gateway *Machine
	// HasCost sends every attempt by SendWithCost.
	HasCost bool
	// GetRequestDelay, if set, returns the extra time that an attempt takes to reach target.
	GetRequestDelay func(target *Machine, request *pb.Request) time.Duration
	// GetResponseDelay, if set, returns the extra time until the client reads a response from source.
	GetResponseDelay func(source *Machine) time.Duration
	// DialCount counts the dials of a NewSelectingClient.
	DialCount int

	cluster *Cluster
	id      uint64
	window  retry.Window
	budget  retry.Budget
	// connections is set in a NewSelectingClient.
	connections *connectionSet
}

// NewClient returns a client with an identity of its own.
func (c *Cluster) NewClient() *Client { return &Client{cluster: c, id: c.Rand().Uint64() | 1} }

// NewWriteID returns the identity of the client's next write.
func (client *Client) NewWriteID(timeout time.Duration) *pb.WriteID {
	return &pb.WriteID{
		ClientLow: client.id, Sequence: client.window.BeginWrite(), Watermark: client.window.GetWatermark(),
		DeadlineMicros: int64(client.cluster.Now().Add(timeout)),
	}
}

// Submit records request in the history and retries it in the background.
func (client *Client) Submit(request *pb.Request) *Operation {
	operation := client.cluster.History.Begin(request)
	client.retry(operation.Request, requestTimeout, operation.Finish)
	return operation
}

// Execute is Submit, and runs the cluster until the result arrives.
func (client *Client) Execute(request *pb.Request) *pb.Response {
	operation := client.Submit(request)
	client.cluster.WaitUntil("the request ends", func() bool { return operation.Response != nil })
	return operation.Response
}

// call is one request's series of attempts.
type call struct {
	client            *Client
	request           *pb.Request
	state             retry.State
	selection         nodeselect.Call
	timeout, deadline time.Duration
	// attemptNumber changes when an attempt begins or ends.
	attemptNumber, lostAttemptNumber int
	next                             *Machine           // the target of the next attempt; nil means any
	done                             func(*pb.Response) // nil once finished
}

func (client *Client) retry(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	client.budget.Deposit(client.cluster.Elapsed())
	client.startCall(nodeselect.Call{Request: request.CloneVT()}, timeout, done)
}

func (client *Client) startCall(selection nodeselect.Call, timeout time.Duration, done func(*pb.Response)) {
	c, request := client.cluster, selection.Request
	k := &call{client: client, request: request, selection: selection, state: retry.State{IsWrite: request.IsWrite()}, done: done}
	if k.timeout, k.deadline = timeout, c.Elapsed()+timeout; request.IsWrite() {
		k.request.SetWriteID(client.NewWriteID(timeout))
	}
	c.openRequestCount++
	c.After(timeout, func() { k.finish(k.state.Abort("timeout")) })
	k.sendAttempt()
}

func (k *call) sendAttempt() {
	switch {
	case k.done == nil:
	case k.client.connections != nil:
		k.client.connections.sendAttempt(k)
	default:
		k.sendToAnyMachine()
	}
}

func (k *call) sendToAnyMachine() {
	c := k.client.cluster
	k.request.Generation = nodeselect.UnknownGeneration
	target := cmp.Or(k.client.Gateway, k.next, drawElement(c, c.Machines))
	k.next = nil
	if !target.IsRunning() && !target.isPowerOff { // connection refused
		c.After(10*time.Millisecond, k.sendAttempt)
		return
	}
	receiver := target.running
	k.transmit(target, func(response *pb.Response, isCurrent bool) {
		if isCurrent && response != nil {
			k.endAttempt(response)
		}
	})
	attemptNumber, timeout := k.attemptNumber, k.state.GetAttemptTimeout(firstAttemptTimeout)
	abandon := func() {
		if k.attemptNumber == attemptNumber {
			k.endAttempt(retry.NewLostResponse("attempt timeout"))
		}
	}
	c.After(timeout, func() {
		// A lost response stands for a broken connection.
		if answersPings := receiver != nil && !receiver.isDead && !receiver.process.IsPaused(); !answersPings || k.lostAttemptNumber == attemptNumber {
			abandon()
		}
	})
	c.After(nodeselect.LiveTimeoutFactor*timeout, abandon)
}

// transmit begins an attempt. receive is as in exchange.
func (k *call) transmit(target *Machine, receive func(response *pb.Response, isCurrent bool)) {
	c, request := k.client.cluster, k.request.CloneVT()
	if inDoubt := k.state.BeginAttempt(); request.IsWrite() {
		request.WriteID().SentMicros = int64(c.Now())
		request.WriteID().InDoubt, request.WriteID().Watermark = inDoubt, k.client.window.GetWatermark()
	}
	k.attemptNumber++
	attemptNumber := k.attemptNumber
	request.Id = uint64(attemptNumber)
	k.client.exchange(target, request, func(response *pb.Response) {
		if response == nil {
			k.lostAttemptNumber = max(k.lostAttemptNumber, attemptNumber)
		}
		receive(response, k.attemptNumber == attemptNumber)
	})
}

// exchange sends request over the client's link to target. receive gets nil if the response is lost.
func (client *Client) exchange(target *Machine, request *pb.Request, receive func(*pb.Response)) {
	c, send := client.cluster, target.Send
	if client.HasCost {
		send = target.SendWithCost
	}
	delay := c.Network.drawClientDelay()
	if client.GetRequestDelay != nil {
		delay += client.GetRequestDelay(target, request)
	}
	c.After(delay, func() {
		send(request, func(response *pb.Response) {
			switch {
			case c.drawChance(c.Network.LossRate):
				receive(nil)
			case client.GetResponseDelay == nil:
				receive(response)
			default:
				c.After(client.GetResponseDelay(target), func() { receive(response) })
			}
		})
	})
}

// forgetAttempt makes the current attempt's response, if any, count as late.
func (k *call) forgetAttempt() {
	if k.attemptNumber++; k.client.connections != nil {
		s := k.client.connections
		s.inFlight = slices.DeleteFunc(s.inFlight, func(other *call) bool { return other == k })
	}
}

func (k *call) endAttempt(response *pb.Response) {
	c := k.client.cluster
	k.forgetAttempt()
	decision := k.state.Decide(response, &k.client.budget, c.Rand().Float64)
	if decision = k.state.FitDeadline(decision, k.timeout, k.deadline-c.Elapsed()); decision.Result != nil {
		k.finish(decision.Result)
		return
	}
	if s := k.client.connections; s != nil {
		if decision.AvoidNode {
			s.RecordUnavailable(&k.selection, c.Elapsed())
		}
	} else if k.next = c.drawRunningMachine(); len(response.Routes) > 0 {
		if leader := c.FindMachine(ids.NodeID(response.Routes[0].LeaderNodeId)); leader != nil && leader.IsRunning() {
			k.next = leader
		}
	}
	c.After(decision.Delay, k.sendAttempt)
}

func (k *call) finish(response *pb.Response) {
	done := k.done
	if done == nil {
		return
	}
	if k.done = nil; k.request.IsWrite() {
		k.client.window.FinishWrite(k.request.WriteID().Sequence)
	}
	k.forgetAttempt()
	k.client.cluster.openRequestCount--
	done(response)
}

func (n *Network) drawClientDelay() time.Duration {
	if n.cluster.drawChance(n.ReorderRate) {
		return n.cluster.DrawDuration(0, maxReorderDelay)
	}
	return n.cluster.DrawDuration(minLinkDelay, maxLinkDelay)
}
