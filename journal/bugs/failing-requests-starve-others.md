# Requests that must fail starved those that must succeed

**Found by** model testers of the core, S3, access control, histories and stress, in eleven forms. One unavailable volume failed a quarter of other volumes' reads at a gateway.
An outage of the name index failed native uploads and reads. Assigns for a dead rack failed all assigns, and named tokens failed the monitor's. Slow downloads failed reads of 100 bytes.

**Cause.** A gateway had one circuit breaker for each kind of call, one limit on reads, and one budget of memory. A failing call holds each of them for seconds, and a working one for milliseconds.
Short downloads also reserved their memory in the share of long ones.

**Fix.** The client records failures by dependency: a file, a volume, a class, a rack or a token (`client/outage.go`).

- Only failures of its own dependency refuse a call. An outage of the whole kind only shortens the retries of the others.
- Reads and `Put`s of a failing dependency have their own limiter. A read that stalls at an unloaded cluster gives up its slot after 400 ms, since its volume may not be known to fail yet.
- From 70% of a budget, no request waits for a failing dependency or a silent name index (`internal/index/indexclient/stall.go`).
- A download of up to 256 KiB may use the whole budget.

A key of the volume alone would let one popular file with a lasting 503 refuse its neighbours, so a volume counts as failing only after 64 of its files.

**Failed attempt.** At first, a call that found no room in the limiter for failing dependencies failed as overloaded, and 16 of those opened the breaker. In an outage of all volumes every call moves there,
so a model tester got thousands of 503s from an outage of 6 s with 400 readers. Such an attempt is now deferred: it is no evidence for the breaker, and its call retries until `retry-timeout`, or until memory is short.

**Tests.** `client/dependency_test.go`, `internal/index/indexclient/stall_test.go` and `TestSlowDownloadsLeaveMemoryForShortReads`.

**Cost.** A timer for each small read, and a mutex for each call of the index; not measured. From 70% of its memory, a gateway hides an outage for a second instead of `retry-timeout`.
In an outage that spans many volumes, the first request for each file takes a second or more to fail, where it was refused at once.
