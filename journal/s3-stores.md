# S3 stores

## The problem
Kestrel's protocol rests on four things that S3 lacks: an adler32 from the store, a rename, a token that can create and not
overwrite, and a pull. Trials at SeaweedFS 4.18 and Ceph 16.2, before any code, showed that a presigned PUT overwrites as often as
it is sent, that neither gives an adler32, and that both accept a wrong CRC32. Both check a part's MD5 when an upload is completed.

## Writes
| Option | Outcome |
|---|---|
| A presigned PUT at a client's path, then a copy | Not built. It writes each upload twice |
| A presigned PUT with signed `If-None-Match` and `Content-MD5` | Rucio's client sends neither header |
| **A multipart upload at the final path, which only Kestrel completes** | Chosen. One write, and the URL dies with the completion |

Completion takes the place of the move, so the attempt's steps did not change. The upload's key and id go where a cluster's data
server goes, which needed no column. `describe` shows the parts at the client's path until then.

That likeness fails in one place: parts cannot be read. A whole upload at a store that was closed for writing would be judged
missing. It now waits.

An open write that nobody knows could have had a janitor with its own grace period and its own look at the catalogue. It is
listed in the dump and shown as a file instead, so the code for dark files and loose paths ends it. The price is a listing before each deletion.

## Checksums
The adler32 is written as metadata when the write begins, and serves as a cached checksum. It counts only if the size agrees and,
where a one-part object's MD5 is known, the ETag too. So nothing outside the driver learnt of a second kind of sum.

The first design listed an upload on its MD5 alone, in four calls. But the client states both sums, and the MD5 says nothing of
whether its adler32 is true. Such a file would be confirmed, and then fail every download and copy. So each upload is read
once. That also made it needless for a client to state each part's MD5. It costs egress, and the verifier's bandwidth.

A copy needs no reading: its source was verified by adler32, and the store checks that the MD5 of what came is the catalogue's.
A file with no MD5 passes through Kestrel at each copy into S3. Recording its MD5 would spare the second such copy, and was not built.

## Copies out
XRootD sends a HEAD before it pulls, and a URL that is signed for GET refuses that. The API redirects each method to a URL of
its own. The ticket is in the path, since a bearer header would follow the redirect to a store that takes only one kind of signature.

## No library
| | Own code | botocore |
|---|---|---|
| A signed URL, in the prototype | 24 to 30 µs | 220 µs |
| Looks for credentials | Never | In the environment, files and a metadata address, unless each client is given keys |

A look-up signs a URL for each replica, on the API's event loop. The signature is one function of the standard library's `hmac`, and a
real server checks it in every test. Requests share the WebDAV driver's connections, limits and handling of busy stores.

## In the fault test
The checker at first took no URL at S3 for a client's path. That hid three things: an upload aborted though it was whole, a URL
that writes the object itself, and a second completion that changes the bytes. Now the gate records a user's part at a path of
its own, its completion as a move and its abort as a deletion, so the checker has no case for S3.

## Wrong guesses
- SeaweedFS seemed ready 3 s after its start, when it took an object. The first part then hung for 15 s: parts have volumes of
  their own, and it makes no more until it has waited for its volume servers. The tests now wait for a part.
- Relayed parts at first shared the slots of short requests, so 64 long copies would have held up every check. Writes now have their own.
