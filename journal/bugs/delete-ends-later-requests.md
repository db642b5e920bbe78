# A delete ended a download that needed a further request, or was on a full disk

**Found by** model testers of [an earlier fix](delete-truncates-download.md). Each download ended with an error; none had wrong bytes.

| How it showed | Cause | Fix |
|---|---|---|
| The first `Read` after `Get` failed, for over 256 KiB | The client requested the content only then | `Get` requests it |
| Several ranges through a gateway broke off | The gateway requested each piece separately | It passes the ranges on in one request, and falls back to separate ones if that server fails |
| So did a reply to an `If-Range` that did not match | The gateway sent the range that it had predicted, and then requested the rest | It requests all of the reply before the first byte |
| A plain download ended once the catalog of a full disk had no reserve | The durable tombstone went to the store, which then freed the file | The store retains an open file after its tombstone. If that overwrites the record's header, a copy stays in memory |

**Rejected.** Leaving out the durable tombstone while the file is open would answer the delete with 503 for as long as a download lasts.

**Tests.** `TestOpenedFileOutlastsItsDelete`, "ranges outlast a delete" in `TestRequests`, `TestDownloadOutlastsADeleteOnAFullDisk` and `TestRetainedFileOutlastsItsDurableTombstone`.

**Cost.** A large `Get` that is closed unread loses its connection; `Stat` does not. While a file is retained, the compaction of its replica fails after punching out the other garbage. Speed was not measured.
