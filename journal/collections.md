# Collections and their writable volumes

## Problem

Private photos, expiring stories and quotas each need a property of a file, and the metadata has only two bits for a file. So the property belongs to the volume: its *class* is a collection, its privacy and a ttl.
Until now, nearly every disk had one writable volume, and every node held keys for them. Doing that for each of 1,000 collections would reserve 30 TiB on every disk.

## Options

| Option | Outcome |
|---|---|
| A bitmap for each collection in shared volumes | Not built. A volume server would need each bitmap before it could serve any file, and a rebuild that lacked one would publish private files |
| Spare volumes without a class, which the first grant binds | Not built. It saves one ordered command of two, but a catalog could then have the secret of a private volume without its class |
| Two volumes from `create` on | Not built: 2,000 writable volumes and 5,000 key pools for 1,000 idle collections |
| Volumes and key pools on demand | Chosen |

The first assign starts a pool, which wakes its node's controller instead of waiting up to 250 ms for a round. It then needs two ordered commands: the creation and the grant.
So this one assign depends on the total order, which no other does. To keep that from a busy collection, every node runs a pool for each class that gets commits, whether or not it gets the assigns.

A volume is drained after an hour without a commit. A minute was the first guess, but a collection with one upload every few minutes would then leave hundreds of tiny volumes a day.

## Privacy

The class is in the same record as the volume's secret, in the state and in the catalogs. A server that lacks the record cannot verify an id either, so "known volume, unknown privacy" is not a state.
If a rebuild finds the volume but not the collection's settings, it makes a new key.

Settings reach the volume servers in the `Sync` call that precedes every read, and a change has a conflict key. A replaced key is so refused by every later read, with no clock and no further call.

A read token is not a JWT. Three lines of a standard library sign it, and verifying needs no JSON. It names its file, since a token for another file must get 403 and a forged one 401.

A reserved collection has no key. Its callers name it in each read and delete, and need the role of a client. A key would have needed a fetch, a cache and a clock in every gateway.

## Measurements

`BenchmarkCollections`: 1 KiB files, six volume servers on tmpfs, four threads in each process, three alternating runs of 50,000 operations. The 32 cores had a load of about 70, so the CPU time says more than the rate.

| Operation | Thousands/s | Server CPU, µs each |
|---|---|---|
| Upload, default collection | 82, 103, 88 | 81, 73, 70 |
| Upload, 20 collections | 83, 105, 99 | 100, 89, 91 |
| Upload with a ttl | 93, 93, 92 | 82, 74, 77 |
| Read, default collection | 73, 102, 79 | 57, 48, 54 |
| Read, private | 91, 94, 92 | 55, 54, 53 |

Twenty collections cost 22 to 29% more CPU. In a profile of two volume servers, the writes of replica files grew from 9 to 14% of a larger total: a batch has one `pwritev` for each volume, and 20 collections have at least 40 volumes.
Deferring those writes behind the journal was not tried. A private read spent 7% of a volume server's CPU in `hmac.New`. Pooling the keyed hashes cut a verification from 9 allocations to 3, and from 2.4–7.2 µs to 0.8–1.2 µs
(`BenchmarkVerifyReadToken`, three alternating runs at a load of 100). A first version with one pool was slower than none for 20 keys, so the pools are by a hash of the key. Saturated servers were not measured.
At a load of about 100, the first upload to one of 1,000 idle collections took 59 ms, and 103 and 90 ms while a metadata node was paused.

`make bench-collections` on an idle machine with 32 cores, on tmpfs, at `a4f3691`, before the pooled hashes. Both goals of 90% of the default collection's rate are met.

| Operation | Thousands/s | Server CPU, µs each |
|---|---|---|
| Upload, default collection | 98, 101, 98 | 98, 103, 109 |
| Upload, 20 collections | 100, 104, 101 | 149, 153, 159 |
| Upload with a ttl | 97, 99, 96 | 107, 108, 108 |
| Read, default collection | 140, 136, 124 | 53, 71, 71 |
| Read, private | 141, 143, 132 | 57, 59, 61 |

The rates hardly differ while the CPU does, so something other than the servers' CPU limits these loops. Twenty collections cost half as much CPU again.

## Four wrong answers that a review found

| Fault | Rejected | Chosen |
|---|---|---|
| A replaced read key was synced at the two fastest volume servers, and a rebuild with `--absent` could lack both | Waiting for all servers: one hung disk among 7,200 would fail every change. Replacing the keys whenever two servers are absent: that is usual among 600 | Half of the servers sync it. A rebuild that lacks half replaces the keys |
| A volume server with a slow clock accepted expired read tokens, and let caches keep files past their expiry | The time in each `Sync` response: public reads share that call, and would wait for a round of clock readings | A server that has such reads fetches the majority's time twice a second, and extrapolates it for at most 2 s with its monotonic clock |
| A rebuild restarted the ttl of the keys whose grant had reached no catalog | A vote that waits for the catalog: it puts a sync, and the total order, into uploads. A bound from the last known grant: nothing limits how far a replica lags | The key pool uses a grant only after two replicas have synced it. Grants are prefetched, so only the first assign of a class waits |
| After `set --ttl`, a busy gateway could return prefetched ids with the previous ttl for 200 ms. An upload that names the new ttl would get 400, and any other file could expire early. This was not reproduced: the sync of the settings usually takes as long | No prefetching in collections: it adds a round trip to each upload | The command returns 1.2 s after the change |

The same kind of fault as the first let a restore of the name index undo `access-key delete` and `bucket set --private`. Both now wait for the archive, which takes up to 5 s.
