# HANG-69: a TypeScript client lost its cluster when the first nodes were replaced

**Found by** a model tester of the clients: 7 and 11 of 24 clients could never write again.

**Cause.** Addresses came only from a new connection's first response.

**Fix.** Each connection asks for routes every 10 s, and every second after a connection has closed or a dial has failed. Every route in any response adds its addresses. A watch also ends after a lasting refusal, by the [Go client's rule](bug-hang-71-idle-client-loses-cluster.md).

**Tests.** "the client learns of a node that has joined after it connected", and the end of the test of mutual TLS.
