# Copies that the mover carried made a healthy destination sick, for everyone

**Found by** an independent test of connectors and readers, by a model.

**How it showed.** 90 files of 10 MB were [carried](k20-lent-token-opens-whole-store.md) to a store that takes 10 MB/s. It was called sick, and another account's rule for 1 kB was stuck.

**Cause.** Each copy kept the connection on which it had looked at the marker, so the store's checks queued behind whole transfers. Its PUT had a short request's 10 s, which the bytes in the sockets' buffers outlasted.

**Fix.** The connection is given back before the PUT, which always opened one of its own. The check that follows looks at the marker again, as before. The PUT has a copy's 30 s, and time for up to 16 MB of buffered bytes at 100 kB/s. A mover carries 64 copies at once to a store, and the others wait before their token is signed. The small rule was then OK in 1 s.

**Cost.** A carried copy to a store that hangs midway fails after up to 190 s, not 10 s. A `max_inbound` above 256 no longer raises the 64.

**Test.** `tests/drivers/test_carrying.py`.
