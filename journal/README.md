# Journal

One entry for each design decision, with its options, measurements and wrong guesses. An entry describes the code at the time
of writing, and a later one may supersede it. The [manual](../docs/architecture.md) describes the present.

## The log

| Entry | Subject |
|---|---|
| [log-design](log-design.md) | What the protocol takes from Mencius and EPaxos, and where it departs from them |
| [commutative-commit](commutative-commit.md) | Commutative commits against commits in slot order |
| [proxy-skips](proxy-skips.md) | Filling the other lanes in the round trip of a batch |
| [log-storage](log-storage.md) | The write-ahead log, snapshots and their transfer |
| [log-speed](log-speed.md) | The log alone, beside etcd |
| [log-bugs](log-bugs.md) | Real and deliberate bugs, and the checks that found them |
| [slow-peers](slow-peers.md) | Why two slow peers delayed the commits of the other nodes |

## Metadata

| Entry | Subject |
|---|---|
| [per-file-commit](per-file-commit.md) | A commit in the log for every file, at two bits each |
| [metadata-calls](metadata-calls.md) | Assigns, lookups and the `Sync` feed |
| [key-prefetch](key-prefetch.md) | Prefetched keys, and the choice of volume and coordinator |
| [scheduling](scheduling.md) | Placement, repair and compaction without a coordinator |
| [cluster-version](cluster-version.md) | Rolling upgrades and `admin finalize` |
| [history-check](history-check.md) | Detecting metadata that was restored from a copy |
| [erasure](erasure.md) | When an uncommitted or replaced copy may be erased |
| [recovery](recovery.md) | Rebuilding the metadata from the volume servers |
| [import](import.md) | Serving the ids of SeaweedFS: parts, maps, and deletes during the move |
| [importer](importer.md) | `smalti import`: merging replicas, chunked files, its bandwidth, and the move of a million files |
| [replica-sets](replica-sets.md) | Roles and quorums in one pure package, and the proof that they intersect |
| [collections](collections.md) | Collections and their writable volumes |
| [expiry](expiry.md) | Expiry |
| [zones](zones.md) | Zones, and uploads in the outage of a rack or zone |
| [copysets](copysets.md) | Volumes share a bounded number of server triples |
| [planned-absence](planned-absence.md) | Maintenance, ok-to-stop and the rolling restart |
| [stripe-metadata](stripe-metadata.md) | The metadata of encoded volumes |

## Refusing instead of guessing

| Entry | Subject |
|---|---|
| [removing-states](removing-states.md) | The five rules that ended the known wrong answers, their cost, and their size |
| [missing-witnesses](missing-witnesses.md) | 503 until two replicas confirm a volume, or an operator waives it |
| [rebuild-merge](rebuild-merge.md) | A pure merge without votes, and the operator's inventory |
| [final-loss](final-loss.md) | Loss epochs, fenced disks and salvage |
| [import-suspension](import-suspension.md) | The phases of an import, and its suspension by a rebuild |
| [import-conflicts](import-conflicts.md) | Keys on which SeaweedFS's replicas differ |
| [migration](migration.md) | Serving only from cluster version 3 on |
| [safe-defaults](safe-defaults.md) | Orphan lists, caching, batch signatures and hosts |
| [last-wrong-answers](last-wrong-answers.md) | The six wrong answers that the five rules left |
| [stated-limits](stated-limits.md) | Why each limit of the manual breaks no promise, or has no fix |

## The name index

| Entry | Subject |
|---|---|
| [name-index-state](name-index-state.md) | The state machine of buckets, names and uploads |
| [name-index-node](name-index-node.md) | A second replicated log, with its rows in Pebble |
| [name-index-service](name-index-service.md) | Running the name index |
| [s3-api](s3-api.md) | The S3 API: one call of the index for a small request |
| [s3-speed](s3-speed.md) | The speed of S3, and its overloads |

## Uploads and reads

| Entry | Subject |
|---|---|
| [upload-replication](upload-replication.md) | Votes instead of a lock, on two of three replicas |
| [photo-replication](photo-replication.md) | Photos and videos from slow clients: forwarding, memory and lagging replicas |
| [photo-latency](photo-latency.md) | The tail and the CPU time of photos, and fast clients beside slow ones |
| [buffer-pool](buffer-pool.md) | One buffer pool, the memory of a stream, and a test of each sync |
| [content-digest](content-digest.md) | A keyed digest, for which an uploader cannot construct a collision |
| [fencing](fencing.md) | Moved, cloned and restored disks |
| [read-barrier](read-barrier.md) | The check for deletes on every read, against leases |
| [read-path](read-path.md) | Cached reads, and the read cache |
| [read-cold](read-cold.md) | Cold reads of large files in volume format 2 |
| [replica-split](replica-split.md) | Splitting the volume server's replica package |
| [barrier-pacing](barrier-pacing.md) | A cluster-wide limit on read barriers |
| [outage-reads](outage-reads.md) | Reads without the metadata majority |

## Storage and disks

| Entry | Subject |
|---|---|
| [storage-format](storage-format.md) | The volume format and compaction |
| [sparse-index](sparse-index.md) | An index of only the keys in use |
| [group-commit](group-commit.md) | Small appends: a sync for each volume, or a journal for each disk |
| [commit-cycle](commit-cycle.md) | One commit cycle for each hard disk, and its pacing |
| [direct-io](direct-io.md) | The page cache against `O_DIRECT`, in volume format 2 |
| [large-records](large-records.md) | A photo as one record, and when it bypasses the page cache |
| [extents](extents.md) | Videos with inline checksums |
| [sustained-writes](sustained-writes.md) | Why uploads are slower over 20 s than over 4 s |
| [maintenance](maintenance.md) | Repair, scrub and compaction beside uploads |
| [idle-time](idle-time.md) | Background work in a disk's idle time |
| [disk-health](disk-health.md) | Detecting failed, hung, slow and unmounted disks |
| [external-journal](external-journal.md) | Fewer seeks for a photo: prewritten blocks or a journal on flash |
| [repair-pipeline](repair-pipeline.md) | Repair over long and slow links |
| [stripe-layout](stripe-layout.md) | The layout of an encoded volume |
| [stripe-serving](stripe-serving.md) | Serving an encoded volume |
| [stripe-disasters](stripe-disasters.md) | Encoded volumes after a disaster |
| [backup](backup.md) | Backups |
| [reclaim-deadline](reclaim-deadline.md) | A deadline for the bytes of deleted files |

## Interfaces

| Entry | Subject |
|---|---|
| [rpc](rpc.md) | Calls between processes |
| [http-server](http-server.md) | An HTTP/1.1 server against `net/http` |
| [client-transport](client-transport.md) | The Go client: HTTP or multiplexed frames |
| [gateway](gateway.md) | The gateway's tokens, buffering, failover and CPU time |
| [client-input](client-input.md) | Names, types and parameters that real HTTP clients send |
| [tokens](tokens.md) | The token format, its scopes and limits, and the cost of TLS |
| [command-line](command-line.md) | The commands and `smalti dev` |
| [status](status.md) | The evidence on which the status reports health |
| [tus](tus.md) | Resumable uploads |
| [named-tokens-and-audit](named-tokens-and-audit.md) | Named tokens and the audit log |

## Overload and tail latency

| Entry | Subject |
|---|---|
| [overload](overload.md) | The Go client's limiter, and the first limits at the servers |
| [admission](admission.md) | Limits on handshakes, requests and assigns |
| [connection-storms](connection-storms.md) | Why direct HTTPS fails in faults, and gateways past capacity |
| [restart-backlog](restart-backlog.md) | The backlog after a restart of all nodes |
| [upload-tail](upload-tail.md) | The slowest 1% of uploads at the mixed peak |
| [small-files](small-files.md) | Small files over HTTP: the floor of their CPU, idle servers and tiny volumes |
| [wake-up-cost](wake-up-cost.md) | The CPU time of waking threads |
| [timer-slack](timer-slack.md) | Fewer wake-ups through the kernel's timer slack |
| [bulk-deletes](bulk-deletes.md) | Bulk deletes |
| [outage-recovery](outage-recovery.md) | Uploads straight after an outage |
| [peer-listener](peer-listener.md) | A listen queue for peers and health checks |

## Measurements

| Entry | Subject |
|---|---|
| [baseline](baseline.md) | The first measurements, with which later ones are compared |
| [roofline](roofline.md) | The hardware's limits for an upload, and the distance to them |
| [capacity-runs](capacity-runs.md) | The runs behind the capacity formulas |
| [full-size-metadata](full-size-metadata.md) | Metadata at 4 billion files |
| [separate-machines](separate-machines.md) | 600 volume servers, on one machine and on many |
| [performance-0.1.0](performance-0.1.0.md) | The comparison of release 0.1.0 with SeaweedFS |
| [performance-0.4.0](performance-0.4.0.md) | The runs of release 0.4.0 beside 0.3.0 and SeaweedFS |
| [where-the-time-goes](where-the-time-goes.md) | The phases of an upload on 600 servers, beside the limit of the hardware |
| [cost-of-0.4.1](cost-of-0.4.1.md) | The rates of release 0.4.1 beside 0.4.0 |
| [earlier-figures](earlier-figures.md) | Figures of earlier releases that left the manual |
| [performance-0.2.0](performance-0.2.0.md) | The runs of release 0.2.0 beside 0.1.0 and SeaweedFS |
| [two-thousand-servers](two-thousand-servers.md) | 2,000 servers in three zones |

## Checks and reviews

| Entry | Subject |
|---|---|
| [outside-check](outside-check.md) | Checking the promises from outside, under rounds of random faults |
| [feature-check](feature-check.md) | One recorded history of all features, and its planted bugs |
| [overlapping-faults](overlapping-faults.md) | The same on a deployed site, with overlapping faults and a scan of the disks |
| [release-checks](release-checks.md) | The seeds and verdicts of those checks for each release |
| [whole-system-simulation](whole-system-simulation.md) | A deterministic simulation of all nodes, clients and commands |
| [reintroduced-bugs](reintroduced-bugs.md) | Whether that simulation finds fixed bugs that are put back |
| [weakened-tests](weakened-tests.md) | A review of the tests that were loosened before 0.2.0 |
| [review-design](review-design.md) | Package boundaries, duplicated logic and unsafe defaults |
| [package-layout](package-layout.md) | Groups of packages, and the check of their imports |
| [binary-size](binary-size.md) | Why the binary doubled |
| [review-durability](review-durability.md) | Durability and progress in storage, metadata and the log |
| [review-interfaces](review-interfaces.md) | The HTTP API, the command line and the volume server |
| [environment-assumptions](environment-assumptions.md) | Assumptions about the environment |
| [rare-seeds](rare-seeds.md) | Faults that one seed in hundreds finds |

## Bugs

[`bugs/`](bugs/README.md) has one file for each bug: who found it, how it showed, its cause, the fix, failed attempts, its test and the fix's cost.
