# TOOL-34: a silent first address failed commands and joins

**Found by** the model tester `operations`. With IPv6 dropped by a firewall, three of four commands and a join failed.

**Cause.** Each address of a host got an equal share of gRPC's 5 s for a dial, but commands wait for only 2 s.

**Fix.** The next address is dialed after 250 ms, beside the first. `net.Dialer` does that only for its own look-ups, which the resolver avoids. Test: `TestSilentAddressDelaysDialOnlyBriefly`.

**The drain without a target** already said that no node can take the replica; the script's pattern did not match that sentence. It now also names the node that is not live.
