// Package names is the state machine of the name index: S3's buckets and objects, and uploads in parts.
// It has no goroutine, clock or I/O of its own.
//
// Apply executes one command. It reads single rows and never iterates, so its work is bounded by the
// command, however many tombstones the store has. Everything that needs a scan runs on a snapshot:
// RunQuery, Audit, and the planners, which return commands that name their rows. Apply checks such a
// command against the current state, so a stale or repeated plan is harmless.
//
// # Rows
//
// A key starts with the byte of its table. Integers are big-endian, and values are messages of package
// schema. Keys that start with byte 0 are reserved for the caller.
//
//	B  bucket id 8                                 Bucket
//	C  bucket id 8                                 BucketConfig
//	N  bucket name                                 BucketName
//	S                                              State
//	a  access key id                               AccessKey
//	c  lease id 8, file id 17                      empty: a claim
//	f  hash of a name modulo 65536, 8              Fence, from cluster version 5 on
//	g  due time 8, file id 17                      empty: the garbage queue
//	k  volume 4, file key / 1024, 4                a big-endian integer with a bit for each owned key, from cluster version 5 on
//	k  ff 8                                        01: the files from before that version have their bits
//	l  lease id 8                                  Lease
//	m  lease id 8, batch number 8                  Result
//	n  bucket id 8, name, 00 00, upload id 24      empty: an open multipart upload; 00 in the name is 00 ff
//	o  bucket id 8, name                           Object
//	p  upload id 24, part number 4                 Part
//	r  hash of an invocation modulo 65536, 8       RetryList, from cluster version 5 on
//	t  collect time 8, upload id 24                empty: an upload's timer
//	u  upload id 24                                Upload
//
// # Ownership
//
// Each file has exactly one owner, and each transfer is atomic:
//
//	ClaimFiles ─▶ claim ─┬─▶ object ─┐
//	                     ├─▶ part ───┼─▶ garbage ─▶ deleted, then RemoveGarbage
//	                     ├───────────┘
//	                     └─▶ FinishUpload: an ordinary file, outside the index
//
// Garbage is final, and only a file that ListDueGarbage returns may be deleted. Files are never shared:
// a copy of an object copies its bytes.
//
// # Uploads
//
//	OPEN ─┬─ CompleteUpload ─▶ LINKED ─ object replaced or deleted ─▶ UNLINKED ─ retention ─┐
//	      ├─ FinishUpload ─▶ FINISHED ─ abort or expiry ────────────────────────────────────┼─▶ DISCARDED
//	      └─ abort, expiry or DeleteBucket ─────────────────────────────────────────────────┘
//
// CollectUploads moves the parts of a FINISHED or DISCARDED upload to the garbage queue in bounded
// steps, and removes a DISCARDED upload with its last part. A TOKEN_COUNTER row has no parts, and only expires.
//
// # Time and versions
//
// The log time is the highest time that the clocks of a majority of the nodes have reached. Lifetimes start
// at it, and leases, holds and the garbage delay end by it. Objects and uploads expire by GetExpiryTimeMs, which
// follows a forward step of the clocks only after StepConfirmationDelay.
//
// A command above the active cluster version gets VERSION_NOT_ACTIVE from every release, without being
// interpreted. A node halts at a command of an active version that it cannot decode, and at a state
// whose version it does not support.
package names
