# Stated limits, compared with the promises

A limit in the manual is no fix. This entry says for each why it breaks none of the [guarantees](../docs/guarantees.md), or why it has no fix. Except where a test is named, the arguments come from reading.

## Data

| Limit | Why it stays |
|---|---|
| A restore of the name index loses its last seconds, brings deleted objects back and ends unfinished uploads | Named covers the loss of two of five index nodes. A restore follows the loss of three disks, and needs `--accept-loss`. The archive is the same whether or not a write was acknowledged after its last segment, so no restore can tell |
| After a restore to a point older than `garbage-delay`, names can lack their files | The operator chose that point. The files belong to objects that were deleted or replaced, and Erased requires that their bytes go. Such a name gets 503, never other content |
| A delete with one running replica takes effect with a 503, and a rebuild without that replica undoes it | Deleted and Linearizable begin at the 202, and the client must repeat the delete until then. A reader can see 404 and later the file, but only after the metadata and that replica are both lost, which assumption 1 excludes. The remaining disks equal those of a cluster that never got the delete, where Readable requires the file |
| Release 0.3.0 can serve a wrong copy of an old file during a rolling upgrade through it | That binary answers, and no later code can change it (assumption 4). This release distrusts its marks and compares the copies. The [migration](../docs/upgrade.md#migration) avoids that release |
| Attempts to upload one id with different names or types can leave different ones on its replicas | Readable and Immutable cover the bytes, which are equal. But a read can return another name than the 201 did, so it is a known issue, with a [failed attempt](bugs/replicas-keep-different-names.md) |

## Access

Private is the only promise about access: no byte of a private file without a valid read token.

| Limit | Why it stays |
|---|---|
| An unlimited `api` token reaches every S3 secret and object | That scope may issue a read token for any file, so the secrets let it read nothing more. A gateway needs them to verify signatures. A token that is limited to collections has no access to S3 |
| A limited `api` token reads the whole cluster's status and metrics | Neither has a byte of a file, and the scope `api` includes `monitor` |
| Rotating the token key revokes no named token | Named tokens are stored as hashes and do not depend on that key. Each has [its own revocation](named-tokens-and-audit.md) |
| One id of a batch reads the others, if it was assigned before 0.4.0 or with `shared-batch-signatures` | A private file still needs its read token. Applications have stored the ids `fid_N`, and Readable requires that they keep working. The request of one that derived an id equals that of one that was given it. The [default](safe-defaults.md) signs each id |
| One node certificate cannot be revoked, and whoever controls a node controls the cluster | Assumption 4 excludes malicious nodes. Replacing the authority ends that access |
| Whoever has read the volumes' secrets can compute file URLs after that replacement | New secrets would change every id, against Readable. A private file still needs a token, whose key can be replaced |
| Files are not encrypted on disk | Private is about what nodes return. Encryption of the block device covers a stolen disk |
| With `lend-token`, callers behind a proxy or tunnel that adds no header get the gateway's token | The setting is off by default, and grants the token to local connections. A tunnel's connection and bytes equal those of a local program, so [no check can tell them apart](bugs/gateway-lends-token.md) |

## Argued elsewhere

| Limit | Entry |
|---|---|
| A tus URL, and the tokens that a revoked token has obtained, outlast that token | [tokens](tokens.md), [tus](tus.md). Each is valid until its own expiry, so Private holds |
| A rebuild without both replicas that synced an expiry starts the ttl again, and slow clocks delay expiry | [expiry](expiry.md). Expired promises that no file is gone early |
| A restore from a backup undoes later deletes, and `--deleted-since` saves too many files | [limits-of-direct-requests-and-backups](bugs/limits-of-direct-requests-and-backups.md#backups) |
| A delete that is sent directly to SeaweedFS can return, and a later pass can change a file | [The same entry](bugs/limits-of-direct-requests-and-backups.md#requests-that-are-sent-directly-to-seaweedfs), and [import-conflicts](import-conflicts.md) |
| Erased omits S3 keys and metadata, backups and freed blocks | [The same entry](bugs/limits-of-direct-requests-and-backups.md#backups) |
