# A download's token has other files summed

**Known issue (broken promise).** At an XRootD with Kestrel's checksum program, whoever has a token for one file can learn the adler32 of any file whose path they know, and make the server read it. They get none of its bytes.

**Open.**

**Found by** a model that tested 0.6, as `l21-token-sums-other-paths`. It was known as L21.

**How it showed.** One `xrdfs` connection showed a download's token. `stat` of a site's own file was denied, and `query checksum` was answered.

**Cause.** XRootD tells the program only the connection's user, and every token of Kestrel's maps to the same one.

**Left to try.** Give Kestrel's own tokens another subject than the lent ones, have sites set `map_subject`, and answer only that user. It changes each site's configuration, and ends `xrdcp --cksum` with a lent token. No fix has been tried.

**Test.** `test_a_token_has_no_other_file_summed` in `tests/drivers/test_analysts.py` is expected to fail.
