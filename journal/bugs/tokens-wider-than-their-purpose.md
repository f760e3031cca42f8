# Tokens that opened too much, or travelled on a door's word

**Found by** models that tested 0.6. The first two were known.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| L14: a token for 60 files read another's unfinished upload | It named their folders | It names only files. More than fit get several tokens | A script that exports one token for a large dataset must add `--split`, and loop |
| L16: a token was signed into plain `root://` | The door had said, in the clear, that it demands TLS | That trial is deleted. The URL is `roots://` unless the store has `without_tls` | ROOT and uproot read over https by default |
| `token-counts-another-stores-files` | The store's name was taken for an expression, which an attribute can match | `rse=NAME` | None |

**Options.** Several tokens do not fit the one variable `BEARER_TOKEN`, so they come only with `--split`. At first large datasets were only refused, which left a job with unsigned URLs no way to read them.
A trial of the door under TLS would prove only Kestrel's own path to it, and not a job's.

By hand, 1,000 files at a stand-in got 29 tokens in 0.3 s, which read them all. ROOT 6.40 read a tree by its signed https URL at XRootD 5.9.2, and could not open `roots://`.

**Tests.** `tests/unit/test_read_scopes.py`, `tests/drivers/test_read_tokens.py`, and three in `tests/drivers/test_analysts.py`.
