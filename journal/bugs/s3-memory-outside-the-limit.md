# XML bodies, listings and bucket configurations escaped a gateway's memory limit

**Found by** model testers of the S3 API and of extreme inputs.

**Symptom.** With a limit of 64 MiB, ten bodies of 4 MiB took 1 GiB, and one HEAD for each of 1,000 buckets 379 MiB.

**Cause.** Only the text of a body was counted, and a tag could have any number of attributes. Every listing counted as 512 KiB. The cache of buckets was bounded by count, and nothing expired.

**Fix.** A tag or text has at most 32 KiB, and an element 8 attributes. A request reserves an estimate for its decoded body or its long page until it ends. A cached configuration is counted, is not cached while memory is short, and is removed after a second.

**Failed attempts.** The RSS of a gateway with slow tus clients is unchanged: with a limit of 64 MiB and 1,000 clients, it rose from 66 to 208 MiB in one run on a busy machine. A profile showed no uncounted parts: 29 MiB of live heap beside `gc-headroom`, and 14 MiB of stacks.

**Tests.** `memory_test.go` in `internal/api/s3`.

**Cost.** Fewer large documents are admitted at once: one of 4 MiB counts as 33 to 58 MiB. The time is not measured.
