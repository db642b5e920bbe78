# Tokens and TLS

**Problem.** Every assign issues an upload token and every upload verifies one, 40,000 times a second. Tokens must expire, be
bound to a file and a method, and rotate without changing URLs.

## Format

SeaweedFS uses JWTs, but its clients only pass the string on, so the format is free. `BenchmarkUploadToken` issues and verifies
one token; three runs on a busy machine:

| Format | Time | Allocations |
|---|---|---|
| JWT, HS256, `golang-jwt` | 14.5, 19.2, 19.6 µs | 70 (4.3 KB) |
| 42 fixed bytes with HMAC-SHA-256 | 0.95, 1.06, 1.06 µs | 1 |

The JWT would add about a tenth to the server CPU of a 4 KiB upload, and would dominate a batched assign. The fixed layout also
has no algorithm field to confuse. The same format serves the monitor, API and admin scopes, so nodes hold keys and no list of
tokens. The price is that a token is revoked only with its key.

## What security costs

`benchmarks/security.sh 2s`: one cluster without and with credentials, alternately, three times. 32 cores are shared with the
load generator, which pays for TLS too. Runs this short include the handshakes.

| Workload | Plain, per second | TLS and tokens, per second | Server CPU, µs (median) |
|---|---|---|---|
| Upload 4 KiB, Go client | 67,664; 68,500; 79,032 | 61,261; 67,559; 81,475 | 210 → 253 |
| Read 4 KiB, Go client | 185,317; 185,558; 192,380 | 172,460; 179,927; 180,336 | 95 → 101 |
| Upload 4 KiB, HTTP | 46,639; 50,308; 50,772 | 37,489; 38,400; 41,199 | 349 → 435 |
| Upload 1 MiB, Go client | 620; 705; 782 | 696; 735; 740 | 10,038 → 13,891 |

Frames are coalesced before they are encrypted, so the Go client loses little. Over HTTP each request and response is its own
TLS record, and 1,024 workers each need handshakes. Large uploads are bound by the disk, so TLS costs CPU but no throughput.

## Bugs

- **One wrong clock failed uploads everywhere.** A fault run set one metadata node back by five minutes, and every replica
  refused the tokens that it issued; a volume server ten minutes ahead refused all tokens. A lifetime of one minute had made
  one minute of skew fatal. Upload tokens now have five minutes of leeway, and `/submit` treats a refusal of its own token as
  an unavailable replica. The leeway gives little away: a token still covers only its own ids, and their content is immutable.
- **Retiring a key did not end open connections.** A connection's role is decided at its upgrade, so a leaked token stayed
  useful for as long as its connection lived. Writing the runbook exposed it. A reload now closes those connections.
- **Rotation in one step would fail requests,** because a node that signs with the new key meets one that has not reloaded
  yet. Hence three steps: add, activate, retire. The key file records which is next, and the command refuses the others.

## Narrower tokens

**Size and type.** An upload token permitted 16 GiB of anything. Signing the limits at the metadata node would give each restricted assign a call of its own,
so a gateway could neither batch nor prefetch them. Instead the holder adds them, as with macaroons: the token's MAC keys an HMAC of the limits, which replaces it.
The protocol is unchanged, and a server of 0.1.0 refuses the longer token instead of ignoring its limits.

**The scope `assign`.** Release 0.1.0 compares scopes as numbers, so it would have taken scope 5 for more than `admin`. New scopes therefore have token version 2,
which the 0.1.0 binary answers with "malformed token".

**Redirects.** Python and Node drop `Authorization` at a 307. Proxying the request would avoid that, but puts videos through metadata nodes. `Location` now has the upload
token, or a token for the one delete. With `requests` and `fetch`, a PUT of 30 MB and a DELETE through a metadata node get 201 and 202.

**Batches.** `fid_N` shares one MAC by construction. The id with the same key and a batch count of 1 has its own, and every release verifies it, so `fids` needed no new format.
The token did: its key field had a spare byte, which now counts further keys. We first returned `fids` during an upgrade too, for reads. A fault run uploaded to them and got 403,
so they are omitted until the token covers them.
