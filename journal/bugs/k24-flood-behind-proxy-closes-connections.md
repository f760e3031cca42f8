# Behind a proxy, a flood of connections pushed others' out (K24)

**Found by** a review of the documented limits, by a model.

**How it showed.** All clients have the proxy's address. A flood that connected for each call filled that address's queue, so others' new connections waited long, or were closed.

**Cause.** Before the handshake a connection shows only its address, and handshakes are what is scarce. Only 4,096 could wait for one, counting those whose clients had gone.

**Fix.** Those that have gone are swept out, and one that is still there is closed only when half the process's descriptors, or 50,000, are waiting.
The proxy that we ship uses its connections again for all clients, so a flood of connections ends there.

**Weighed.** A limit for each address would hit every farm behind one gateway. The PROXY protocol would help a proxy that only passes TCP on. It was not built: behind one of those, all clients share [their address's turns](KH5-new-connections-wait-behind-flood.md).

**Test.** `test_a_flood_of_connections_pushes_out_no_other_from_its_address` in `tests/drivers/test_server.py`.
