package kv

import pb "github.com/finchline/splitkv/api/splitkv/v1"

// isReserved reports whether the retry table holds the shard's own state under c. No write may name such a client.
func (c clientID) isReserved() bool {
	return c == conflictValuesClient || c == missingResultsClient || c == readValuesClient
}

var reservedClientID = &pb.Failure{Reason: pb.Failure_REASON_INVALID, Message: "write_id has a reserved client ID; choose 128 random bits"}
