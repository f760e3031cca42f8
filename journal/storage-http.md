# HTTP under the storage driver and the stand-ins

**Status:** our own client and server are in use, and the API runs on [that server](api-server.md) too. The daily mix now has [stores in Go](instruments-in-go.md).

## The problem
At K = 100 there are 3,500 copies and 3,500 deletions a second, and the stand-ins share the machine with everything else.
The first version used aiohttp on both sides and PyJWT. One run of `benchmarks/storage_copies.py` gave 4.1 ms of CPU for a
verified copy and a deletion together, which would be 14 of 32 cores before the catalogue did anything.

## What was tried
Each variant swaps one side of the final code. `storage-http/compare.sh` runs them in turn. The figures are µs of CPU,
medians of three runs on a shared 32-core AMD EPYC VM; runs of one variant differed by up to 45%.

| Client | Server | Copy: driver | Copy: stand-ins | Deletion: driver | Deletion: stand-ins | Sum |
|---|---|---|---|---|---|---|
| aiohttp, with PyJWT (first version, one run) | aiohttp | 848 | 1,706 | 687 | 881 | 4,122 |
| aiohttp | ours | 729 | 1,144 | 500 | 468 | 2,841 |
| pycurl | ours | 519 | 1,026 | 385 | 398 | 2,328 |
| pyreqwest | ours | 468 | 1,051 | 384 | 401 | 2,304 |
| ours | aiohttp, low-level | 408 | 1,209 | 342 | 552 | 2,511 |
| ours | uvicorn | 408 | 1,115 | 329 | 508 | 2,360 |
| **ours** | **ours** | 381 | 1,065 | 288 | 404 | **2,138** |

"Ours" is an asyncio protocol on httptools, which does all the parsing. The pycurl, pyreqwest and server variants do only
what the benchmark needs, so their figures flatter them a little.

## The choice
- **The client is ours.** It takes about half of aiohttp's time in the driver, and a fifth less than pyreqwest's. pyreqwest was
  the real rival, but it changes the letter case of header names, and XRootD 5.5 then drops the source's token. pycurl would
  have needed as much code around it as ours is, for streaming and deadlines that follow progress.
- **The server is ours**, by a smaller margin: a tenth of the stand-ins' time against uvicorn, which is within the noise for
  copies and clear only for deletions. It shares its connection class with the client, and a stand-in has to drop
  connections and see the case of headers, which ASGI hides.
- **Tokens are signed and checked without PyJWT**, which still reads and writes the keys. With it, signing took 63 µs and
  checking 203 µs (it parses the token once for the key id and again to verify); without, 48 and 105. The bare ECDSA
  operations take about 33 and 90. Tests check our tokens with PyJWT and XRootD.
- **Kestrel's own tokens cover a whole store and are reused**, as only that store sees them. Tokens that are lent, and
  tokens that delete, cover one path. So a copy and a deletion cost one signature each.

The price is some 450 lines of our own, tested against scripted answers, XRootD and the stock client. What is left is flat:
in `perf`, the stand-in spent about 35% in the interpreter, 25% in the kernel and 25% in cryptography.

## Wrong guesses and surprises
- We expected the first 1,000 copies around a ring of 1,000 stores to take a few seconds. They took 14. A TLS handshake cost
  4.7 ms in the client and 4.0 in the server, because this machine's OpenSSL configuration prefers P-384. With X25519 on
  both sides it is 1.0 and 0.45. The stand-in's server now asks for X25519, and the ring takes 7 s cold and about 1 s
  warm. The driver keeps the system's choice: it must reach real stores, under the operator's policy.
- The pycurl variant first sent copies twice and lost requests. That was our bug: it reused a handle before the multi
  object's done-callback had let go of it.
- XRootD 5.9.2 answers 403, not 409, to a copy onto an existing name when the token cannot overwrite. The driver looks
  before it calls that a refusal.
- XRootD 5.9.2 does not decode percent escapes in a token's scope, so a token for `caf%C3%A9` opened nothing. We first opened
  the folder for every such name, users' URLs included, which let a reader of one file read its neighbours. Of 24 odd
  characters, XRootD accepts all unescaped but the space. So a user's token now has both spellings, and never a folder.
- The stand-in first closed silently after every 404, and the stock client once failed on it. Real XRootD announces the
  close, except after a DELETE. The stand-in now does the same.

## What would reopen it
A library client that keeps header case and comes within a tenth of ours; or stores that speak only HTTP/2. If stand-in CPU
limits K, one token for a batch of deletions would save about 150 µs on each.
