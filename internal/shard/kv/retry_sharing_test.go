package kv

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/budget"
)

func TestDecodedChildrenShareInheritedResults(t *testing.T) {
	parent := newBusyRetryTable(t, 10_000)
	pool := budget.NewPool(1 << 30)
	var accounts []*RetryAccount
	for index := range uint64(16) {
		// The client ID follows the inherited ones, so only the separator shows where they end.
		child, own := parent.Clone(), writeID{client: clientID{high: 1 + index}, sequence: 2}
		hasSeparator := index%2 == 0
		if !hasSeparator {
			own.client = clientID{low: index}
		}
		child.add(own.client, 1, storedResult{sequence: own.sequence})
		encoded := child.Encode()
		if !hasSeparator {
			encoded = slices.Concat(child.generations[0].encode(), child.generations[1].encode())
		}
		decoded, err := DecodeRetryTable(encoded)
		require.NoError(t, err)
		for _, id := range []writeID{own, {client: clientID{low: index}, sequence: 1}} {
			stored, _ := decoded.find(&id)
			require.NotNil(t, stored)
		}
		accounts = append(accounts, NewRetryAccount(pool))
		accounts[index].ChargeTable(decoded)
	}
	for _, account := range accounts {
		usedBytes, _ := pool.GetUsage()
		require.InEpsilon(t, parent.GetSize(), usedBytes, 0.05)
		account.Close()
	}
	usedBytes, _ := pool.GetUsage()
	require.Zero(t, usedBytes)
}

func TestChildDoesNotCopyInheritedSession(t *testing.T) {
	table, client := &RetryTable{}, clientID{low: 1}
	// Each generation adds sequences between those that it inherits.
	for offset := range uint64(3) {
		table = table.Clone()
		for sequence := 3 - offset; sequence <= 3000; sequence += 3 {
			table.add(client, 0, storedResult{sequence: sequence, result: result{version: ids.Version(sequence)}})
		}
	}
	require.Equal(t, 3*sessionBytes+3000*storedResultBytes, table.GetSize())
	for sequence := uint64(1); sequence <= 3000; sequence++ {
		stored, _ := table.find(&writeID{client: client, sequence: sequence})
		require.Equal(t, &result{version: ids.Version(sequence)}, stored)
	}
}

func TestNoClientIsExemptFromRetryPool(t *testing.T) {
	const poolBytes = 256 << 10
	largeResult := &pb.TxnRequest{Mutations: slices.Repeat(newIncrement("n", 1<<40).Mutations, 100)}
	for name, test := range map[string]struct{ clientCount, backlogCount uint64 }{
		"small sessions": {700, 1}, "watermark rises by one": {1, 1600},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t)
			s.base.RetryPool = budget.NewPool(poolBytes)
			s.changeLeader()
			account := NewRetryAccount(s.base.RetryPool)
			execute := func(txn *pb.TxnRequest, client, sequence, watermark uint64) *pb.Failure {
				account.ChargeTable(s.evaluator.retries)
				s.evaluator.SetRetryLimit(account.GetLimitBytes())
				txn.WriteId = &pb.WriteID{ClientLow: 1 + client, Sequence: sequence, Watermark: watermark, DeadlineMicros: int64(s.now.Add(time.Second))}
				return s.execute(txn).Failure
			}
			for number := range test.clientCount * test.backlogCount {
				require.Nil(t, execute(newDelete("other"), number%test.clientCount, 1+number/test.clientCount, 0))
			}
			require.Nil(t, execute(newDelete("other"), test.clientCount, 1, 1))
			for number := range uint64(1600) {
				round := number / test.clientCount
				execute(largeResult, number%test.clientCount, test.backlogCount+1+round, 2+round)
				require.Less(t, s.evaluator.retries.GetSize(), poolBytes*8/5)
			}
			require.Nil(t, execute(newDelete("other"), test.clientCount, 2, 2), "the write does not enlarge the table")
		})
	}
}

func TestFullChildAdmitsNewIDOfAcknowledgingClient(t *testing.T) {
	s := newTestShard(t)
	increment := func(clientHigh, clientLow, sequence uint64) *pb.Failure {
		txn := newIncrement("n", 1)
		txn.WriteId = s.newWriteID(sequence, false)
		txn.WriteId.ClientHigh, txn.WriteId.ClientLow, txn.WriteId.Watermark = clientHigh, clientLow, sequence
		return s.execute(txn).Failure
	}
	const acknowledgingHigh, oneTimeHigh = 1, 2
	require.Nil(t, increment(acknowledgingHigh, 2, 1))
	require.Nil(t, increment(acknowledgingHigh, 2, 2))
	s.changeLeader()
	s.evaluator.SetRetryLimit(16 << 10)
	for clientLow := range uint64(200) {
		increment(oneTimeHigh, clientLow, 1)
	}
	require.Equal(t, retryTableFull, increment(oneTimeHigh, 200, 1))
	require.Nil(t, increment(acknowledgingHigh, 3, 1))
}
