# Review of the HTTP API, the command line and the volume server

The commands of the README and of the HTTP, CLI, client and security pages were run on `smalti dev` with 256 KiB volumes, along
with raw requests: HTTP/1.0, chunks with extensions and trailers, `Expect`, pipelining, forms, ranges, conditions, batches and
redirects. With three of five metadata nodes paused, nine kinds of request got their 503 after 0.68 to 0.86 s.

## Bugs

Each code fix has a test that failed before it.

| Bug | Cause | Fix |
|---|---|---|
| The binary compacted at 32 MiB/s, not at 12. | The rate was lowered in package `maintenance`, but the flag has its own default, as text in a tag. | The tag, and a test that compares the flags with the constants. |
| A form with a field and then the file got 201, and **the field was saved**, if the file's part had no `filename`, an empty one, or an unquoted one with a space. | "The first part, if none has a name" copied SeaweedFS. | A part without a name is the file only if it is the only part. |
| The same for a form that ended in the headers of a part. | `multipart.Reader.NextPart` returns a bare `io.EOF` there, as it does after the closing delimiter. | The body returns `io.EOF` only directly after that delimiter. |
| An HTTP/1.0 upload without `Content-Length`, chunked or not, got 201 and saved an empty file. | Go's parser drops `Transfer-Encoding` from HTTP/1.0 and assumes no body. | 400. |
| `/submit` with `Content-Range` saved the fragment as a file. | The header was not forwarded, so the replica could not refuse it. | It is forwarded. |
| `/submit` leaked a file whenever an upload timed out and then committed. | It moved to a new id, or answered 503, and nobody knew the old id. The Go client already deleted such ids. | A background delete, tried for a minute. |
| `Upload` and `put --json` gave the year 1 as the time of a file over 256 KiB. | The client read `Last-Modified` from the 201, which had none. Its mock server hid that. | The server sends it. |
| `/status` gave a disk the name of another directory. | It indexed the configured directories by position among those that opened. | It lists every directory, a failed one with its error. |
| The procedure for a leaked host key lost edits such as `data-dir`, and hosts added later got another cluster id. | It made new TOML files, and left the new `cluster-id` file. | It keeps both. Run on a TLS cluster: the file stayed readable, and the old token and certificate were refused. |

## "no reply for 2s" in the overload test

The first guess was that the inline `Put` handler blocks the connection's reader on the stalled disk. That was wrong. With 24
copies of the test under the race detector on one core, 16 of 120 runs failed, 8 of them with this error. In the four goroutine
dumps that were read, no reader was blocked, and the test was still generating or encoding its 4 MB of requests. The first ten
uploads wait for the stalled disk, so the first reply on the connection is to the eleventh or to a ping behind it, and a starved
process took over 2 s to get that far.

| Variant, 120 runs each, on one core shared by 24 processes | Failures |
|---|---|
| Content generated once, before the uploads | 46 |
| That, with the limit and the size divided by about 16 | 0 |

The second has the same 40 uploads and the same assertions. `TestFailedDiskLeavesTheOtherInService` also failed once: a disk that
fails between two steps of a heartbeat keeps its replicas open until the next, and the read got the right content instead of a
redirect. The test now waits for the replica to close.

## A commit after the seal, and a lagging node

The existing tests covered the seal's finality in the state machine. Two deliberate bugs passed all earlier tests of their packages:
trusting a bitmap because the server's own feed says that the volume is sealed, and marking a move's target complete while the
volume is still sealing. `TestBitmapOfALaggingNodeDiscardsNoSavedFile` and
`TestSourceStaysUntilTheTargetHasACommitThatFollowsTheSeal` each catch one.

## Left alone

- An RPC connection without a token has no idle or read timeout, may hold a 1 MiB request and 16 MiB of replies, and its one-way
  calls do not count toward the limit of calls in flight. This is from reading the code.
- `Range: bytes=-0` gets an empty 206, and an unknown range unit 416 instead of 200. Both are `http.ServeContent`'s.
- A form's fields are ignored even if they are named like refused parameters, such as `ttl`. This was [fixed later](bugs/form-ignores-ttl.md).
- `application/octet-stream` is stored as the type of a file that arrives in one RPC frame, and counts as no type over HTTP.
