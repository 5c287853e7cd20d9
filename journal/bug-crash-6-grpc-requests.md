# CRASH-6: concurrent gRPC puts deadlocked, and headers leaked

Found by the model testers `guards` and `clients`.

## How it showed

The node closed a channel with many large puts (`grpc-concurrent-puts-deadlock.sh` of both), or with large headers (`clients/grpc-metadata-leaks-request-pool.sh`), and its writes ended unknown.

## Cause

The node charged the socket's bytes, and stopped reading without room. HTTP/2 interleaves messages, so none could complete. A call released only its message, never its headers.

## Fix

The socket is always read. A call's flow-control window is 64 KiB, and is extended only once its whole message is charged. Without room a unary call is refused, and a stream waits while it holds nothing of that pool. Each call releases exactly what it charged. Every 64 KiB received count as progress against eviction.

gRPC has no public step between a message's header and its body. `messageReceiver` calls two exported methods of the transport stream through an interface, so an upgrade of gRPC that changes them fails every gRPC test.

With 256 callers, 709 puts of 1 MiB applied in 6.7 s and none ended unknown. The tester had measured 7 applied and 1,280 unknown.

## Tests

`TestConcurrentLargePutsAreAppliedOrRejected` and `TestHeadersLeaveNoCharge` fail on 729ebc2.

## Cost

The window was 4 MiB. A request above 64 KiB takes one more round trip, and a gRPC stream of small batches carries 64 KiB in each round trip. Neither was measured over a slow link. The Go client uses frames for reads and writes.

## Alternatives

Not built: unary calls that wait for room. Each holds up to 64 KiB meanwhile, so 4,096 of them would fill the pool again.

**A test that was wrong.** `TestConcurrentLargePutsAreAppliedOrRejected` failed once in CI under `-race`, and in 6 of 8 copies on one core. The server closed the connection after a stall of 1 s, as documented. Counting unread bytes as progress still left 4 of 8 failures, so it is the starved client that stalls; that change was dropped. This test and that of batch reads now exempt their connection from eviction, so a deadlock shows as a timeout.
