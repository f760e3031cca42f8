# Behind a proxy, a flood of connections pushes others' out (K24)

**Known issue (stuck or slow).** Behind a proxy, a flood that connects for each call can make others' new connections wait long, or be closed. Limit connections at the proxy.

**Open.**

**Found by** a review of the documented limits, by a model.

**How it shows.** All clients have the proxy's address. A flood that connects for each call fills that address's queue, so others' new connections wait long, or are closed.

**Cause.** Before the handshake a connection shows only its address, and handshakes are what is scarce. Established connections are not limited either.

**Weighed.** A limit for each address would hit the proxy, and every farm behind one gateway. The PROXY protocol would give the client's address in time, but needs a proxy that speaks it. Neither was built. [Addresses do take turns](KH5-new-connections-wait-behind-flood.md).

**Test.** `test_a_flood_of_connections_pushes_out_no_other_from_its_address` in `tests/known/test_overload.py` is expected to fail.
