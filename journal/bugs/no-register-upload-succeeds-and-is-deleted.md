# `rucio upload --no-register` succeeds, and its bytes are deleted

**Open.**

**Found by:** the clients

**How it showed:** The command exited with 0. Its bytes were over the quota, and went within seconds. Within the quota they go after a day.

**Cause:** Kestrel takes it for a `--register-after-upload` that broke off.

**Fix:** None was found. The client makes the same calls with either option until its write has ended, and with this one it then reports success without asking. So no server can refuse one and serve the other.

**Not taken:** Keeping such bytes. They have no payer, which [was a bug](KS5-unpaid-bytes-at-signed-paths.md), and the audit would delete them as dark files all the same.

Nor may a server refuse it if it could tell: a program that writes with `no_register` and calls `add_replicas` later is sound, and looks the same until then.
By the client's source, one answer does part the two options. If the first look finds a file, one goes on, and this one ends. But it then says "File already exists on RSE", which is as untrue, and leaves no day in which to register the bytes.
Registering them unasked would list a write that was cut short, since no size or checksum has been stated.

Signing these paths at the API, which would pass the bytes on, is the one way left, and is not built. The PUT's length would let it refuse what passes the quota, and tell a whole write from a cut one.
But the client follows no redirect with its body, so every `--register-after-upload` would be written through the API. And the bytes could be kept only by registering what the user asked not to register.

**Test:** The tester's script.
