# One record for all features

**Problem.** The outside check knew only the default collection of the native API. S3, tus, expiry, private files, tokens and encoded volumes each had scripted tests and simulated ones, but no record on real
processes had them together. An S3 object in an encoded volume, in a lost zone, after a rebuild, was never read.

## Options

| Option | Verdict |
|---|---|
| Add kinds to `test/history` | No. Its operations have no pointers, for 40,000 uploads/s, and its check needs no search because a file only moves forward. Overwritten keys need strings and a search |
| A second record with its own checks for files | No. An expiry is a delete without a response that starts at the end of the ttl, and a finished tus upload is an assign and an upload. With that mapping the existing checker does both |
| A second record, whose file events go to the existing checker | Chosen. Both loads run in one cluster, on one clock |

Tokens, read keys, access keys and missing credentials share one rule: valid until a revocation starts, refused once it has ended. A prefix of three keys takes 24 writes, or 6 without a response, which keeps porcupine's search short.
Delays are not judged, so the check can run on a busy machine. Instead a fault lasts until each interface has served a write and a sample of reads.

## Wrong guesses

- **Reads without the metadata majority seemed to fail for 33 to 44 of 100 files.** Half of them went to a random volume server, and one without a replica answers 503 instead of a redirect, as documented. Through the gateways, 100 of 100 were read in each later outage.
- **A reclaim deadline of 45 s, to cause many encodings.** Four encoders on four shared cores could not rewrite 150 volumes in 34 s, and the status was rightly overdue. The run now has a deadline of 20 minutes and ends with `admin compact`.
- **The same explanation for a deadline of 2 minutes was only half right.** The status also said `unknown on 12 disks`, which no backlog explains. A disk compared the time of a new shard with the start of its running inspection,
  and after 5 s took it for one from a fast clock. Without a time, the deadline counts from the disk's first inspection, so any disk older than the deadline was overdue at once. An inspection of a hard disk takes minutes.
- **`smalti ls` succeeds in a healthy cluster.** It exits with 5 after a rebuild, or a restart of all nodes during the repair of a wiped disk, until a loss is declared. That is by design, but its message referred only to the status.
