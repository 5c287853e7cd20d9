package splitkvv1

import (
	"errors"
	"fmt"
	"math"
)

// ProbeVersion is an expected version that no key has. A load that starts with it is a probe:
// it takes the shard's next version, and fences the loads that sessions sent before it.
const ProbeVersion = math.MaxUint64

const maxSessionIDBytes = 64

// From minTaggedVersion on, a version whose low four bits are set belongs to a load of a session.
// Its next 16 bits are that load's version_tag.
const (
	minTaggedVersion  = 1 << 36
	taggedVersionMark = 1<<versionTagShift - 1
	versionTagShift   = 4
	versionTagPeriod  = 1 << (versionTagShift + 16)
)

func isTaggedVersion(version uint64) bool {
	return version >= minTaggedVersion && version&taggedVersionMark == taggedVersionMark
}

// GetNextVersion returns the version that a write outside a session gets after lastVersion.
func GetNextVersion(lastVersion uint64) uint64 {
	if isTaggedVersion(lastVersion + 1) {
		return lastVersion + 2
	}
	return lastVersion + 1
}

// GetNextTaggedVersion returns the lowest version above lastVersion that has tag.
func GetNextTaggedVersion(lastVersion uint64, tag uint16) uint64 {
	lowest := max(lastVersion+1, minTaggedVersion)
	return lowest + ((uint64(tag)<<versionTagShift|taggedVersionMark)-lowest)%versionTagPeriod
}

// HasVersionTag reports whether version is one of those that are reserved for loads with tag.
func HasVersionTag(version uint64, tag uint16) bool {
	return isTaggedVersion(version) && uint16(version>>versionTagShift) == tag
}

// IsProbe reports whether the load's first expected version is ProbeVersion.
func (r *LoadRequest) IsProbe() bool {
	return len(r.ExpectedVersions) > 0 && r.ExpectedVersions[0] == ProbeVersion
}

func (r *LoadRequest) validateSession() error {
	session, versionCount := r.Session, len(r.ConditionalRecords)
	if session != nil {
		versionCount++
	}
	switch {
	case len(r.ExpectedVersions) != versionCount:
		return fmt.Errorf("load has %d expected_versions for %d conditional_records", len(r.ExpectedVersions), len(r.ConditionalRecords))
	case session == nil:
		return nil
	case len(r.ConditionalRecords) == 0:
		return errors.New("load has a session, but no conditional_records")
	case len(session.Id) == 0 || len(session.Id) > maxSessionIDBytes:
		return fmt.Errorf("session id is %d bytes; it needs 1 to %d", len(session.Id), maxSessionIDBytes)
	case len(session.ShardStart) > MaxKeyBytes:
		return fmt.Errorf("shard_start is %d bytes; the limit is %d", len(session.ShardStart), MaxKeyBytes)
	case session.VersionTag > math.MaxUint16:
		return fmt.Errorf("version_tag is %d; the limit is %d", session.VersionTag, math.MaxUint16)
	case int64(session.MissingResultsMs) > IdempotencyWindow.Milliseconds():
		return fmt.Errorf("missing_results_ms is %d; the limit is %d", session.MissingResultsMs, IdempotencyWindow.Milliseconds())
	case r.IsProbe() && session.Unconditional:
		return errors.New("a probe sets unconditional")
	case !r.IsProbe() && (session.DeleteReceipt || session.MissingResultsMs > 0):
		return errors.New("only a probe may set delete_receipt or missing_results_ms")
	}
	return validateNoUnknownField("LoadSession", session.unknownFields)
}
