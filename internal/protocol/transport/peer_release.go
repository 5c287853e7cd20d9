package transport

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// releaseProbeTimeout must stay well below redialTimeout, within which the peer expects its handshake to end.
const releaseProbeTimeout = time.Second

// checkPeerRelease takes the numbers in the handshake of peer. It refuses an unsupported release, and one that
// can run only on an outdated copy of peer's data directory. Such a process must not take over peer's address either.
func (t *Transport) checkPeerRelease(peer ids.NodeID, address string, release ids.Release, maxVersion ids.ClusterVersion) error {
	if maxVersion < ids.ClusterVersion2 {
		return t.refusePeer(peer, address)
	}
	// The other lanes connect while requests wait, so they rely on the control lane's probe.
	if release == 0 && t.getPeer(peer).lanes[controlLane].getConnection() == nil {
		// A node of 7502f6a that is starting or cannot be dialed must pass. isFromUnsupportedRelease covers that gap.
		if _, isRefused := errors.AsType[*rpc.UnsupportedReleaseError](t.probeRelease(address)); isRefused {
			return t.refusePeer(peer, address)
		}
	}
	if required := t.handler.GetRequiredVersion(peer); maxVersion < required {
		return status.Errorf(codes.FailedPrecondition,
			"the release of node %d knows cluster version %d, but the cluster requires %d; upgrade the node", peer, maxVersion, required)
	}
	return nil
}

func (t *Transport) refusePeer(peer ids.NodeID, address string) error {
	refusal := &rpc.UnsupportedReleaseError{Address: address}
	t.handler.NotifyPeerUnsupported(peer, refusal)
	return refusal
}

// probeRelease connects as a client, because the peer protocol cannot tell 729ebc2 from 7502f6a before its first message.
func (t *Transport) probeRelease(address string) error {
	ctx, cancel := context.WithTimeout(t.ctx, releaseProbeTimeout)
	defer cancel()
	conn, err := rpc.DialKV(ctx, address, t.options.Credentials.ClientTLS(), t.clusterID)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	_, err = conn.ReceiveGreeting(address)
	return err
}

// isFromUnsupportedRelease recognizes every ping and replica message of 729ebc2.
func isFromUnsupportedRelease(message *peerpb.Message) bool {
	return message.DiskEpoch != 0 && message.BootId == 0
}
