package rpc

import (
	"context"
	"strconv"

	"google.golang.org/grpc/metadata"

	"github.com/finchline/splitkv/internal/base/ids"
)

// releaseKey is the gRPC metadata key of the sender's release, in requests and in the headers of responses.
const releaseKey = "splitkv-release"

var encodedRelease = strconv.Itoa(int(ids.CurrentRelease))

// releaseMetadata adds releaseKey to every call of a channel.
type releaseMetadata struct{}

func (releaseMetadata) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{releaseKey: encodedRelease}, nil
}

func (releaseMetadata) RequireTransportSecurity() bool { return false }

// DecodeRelease returns the release of the sender of encoded, or zero if that has no valid number.
func DecodeRelease(encoded metadata.MD) ids.Release {
	for _, value := range encoded[releaseKey] {
		if release, err := strconv.ParseUint(value, 10, 32); err == nil {
			return ids.Release(release)
		}
	}
	return 0
}
