# The S3 API: one call of the index for a small request

## Problem

A PUT or a GET depends on three rows: the access key, the bucket and the object. Reading each would take three round trips. A cache with an expiry
would let a revoked key work, and would refuse a bucket that another gateway has just created.

## Decision

The gateway caches keys and bucket ids. Each call carries the key's version and the bucket's id, which the index validates in the same step. A refusal that
rests on a cached row reads that row again first. So a small request makes one call, and revocation is immediate. The other two designs were not built or measured.

Not validated, and so up to a second old: CORS rules outside preflights, and the rules behind `x-amz-expiration`.

## Cost

`make bench-s3`, one run on tmpfs, with 5 metadata nodes, 5 index nodes, 4 volume servers and a gateway. The 32 cores had a load average of about 70 from other work,
so the rates say little and the CPU times are inflated. Cells are µs of CPU for one request, over all processes of a role.

| | Requests/s | Gateway | Index | Metadata | Volume |
|---|---|---|---|---|---|
| PUT 4 KiB | 3,053 | 132 | 310 | 160 | 145 |
| GET 4 KiB | 8,180 | 133 | 113 | 94 | 92 |
| PUT 1 MiB | 299 | 3,050 | 2,911 | 2,614 | 5,723 |
| GET 1 MiB | 701 | 835 | 511 | 822 | 1,680 |
| List 1,000 keys | 809 | 1,231 | 1,797 | 304 | 128 |

In the gateway's profile of small PUTs, system calls take 23%, the Go client 17%, MD5 8% and parsing the signature 5%. At an index node, Pebble's seeks take about 30%.
[S3 under load](s3-speed.md) continues from this profile.

## Wrong guesses

- `x-amz-copy-source` was decoded as a path. S3 decodes a plus sign there as a space, and s5cmd relies on that. Only a run of s5cmd showed it.
- Version 2 was assumed to sign the path that is sent. boto3 sends `/bucket` and signs `/bucket/`.
- Refusing unknown XML elements seemed enough to keep a mistyped lifecycle filter from matching everything. `<Filter>tmp/</Filter>` still did, so text among elements is refused too.
