# XRootD summed any file for a caller with no token

**Found by** an independent test of the known losses, by a model.

**How it showed.** With Kestrel's checksum program, `xrdfs query checksum` gave a file's sum, and had it read whole each time.

**Cause.** XRootD checks no access before it runs such a program.

**Fix.** With `default_user`, XRootD's token library names a user for a connection once that has shown a good token, and XRootD passes it to the program. The program refuses without one. Over https the token is always used before the checksum is asked for.

**Cost.** One line at each site, which must install the new program. A lone `xrdfs query checksum` is refused even with a token.

**Not taken.** Telling https by the connection's name: a client of the root protocol chooses its own.

**Test.** `tests/drivers/test_sealing.py`, `test_the_checksum_program_sums_nothing_for_a_caller_without_a_token`.
