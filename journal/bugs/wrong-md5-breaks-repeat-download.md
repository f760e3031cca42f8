# A file with a wrong MD5 downloaded once, and each repeat failed

**Fixed.** A registration's MD5 is now checked for a small file on disk. Reading larger ones would make a registration last hours, and dropping their MD5 would lose what the operator gave. So it is kept as unchecked, and a download that meets a difference asks whether it is. Test: `tests/audit/test_adoption.py`. The rest of this page is as of its time.

**Found by:** an independent test of the connectors, by a model

**How it showed:** The first download said "checked", and the repeat called its own file a different one.

**Cause:** The MD5 was compared for files that were in the folder, and not for those that were fetched.

**Fix:** Fetched bytes are compared too. The failure says that size and adler32 are right and the registered MD5 is not.

**Cost:** A file that was registered with a wrong MD5 cannot be fetched by `kestrel download`. `kestrel replica urls` still gives
its URL.

**Test:** `tests/cli/test_single_failures.py`, `test_a_download_with_the_right_adler32_and_another_md5_is_not_saved`. It failed
without the fix. A copy of its script that lets both downloads refuse, as its report allows, exited 0 afterwards.
