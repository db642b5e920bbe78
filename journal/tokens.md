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
