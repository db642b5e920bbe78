# What real HTTP clients send

**Problem.** Release 0.1.0 refused whatever it did not understand. That lost files: one library sends `?ts=` with every upload and ignores
the 400, and a browser's recording has a type that is not valid. The rule now is that a name, a type or a time never fails an upload, and that a
parameter which would change the result is still refused. All of it is in `blobapi`, so a volume server and a gateway cannot differ.

| Input | Options | Choice |
|---|---|---|
| `video/webm;codecs=vp8,opus` | Quote the parameter, or store it as sent | As sent, so that an application reads what it wrote |
| A name that is not UTF-8 | Replace the bytes, or guess an encoding | Latin-1, which loses no byte |
| A path as a name | Strip always, or only in forms | Always in forms; elsewhere only Windows paths, because the Go client stores names with slashes |
| `replication=001` | Give more copies than asked, or refuse | Refuse: it triples a cost that the caller chose. Every spelling of three copies passes |
| `Seaweed-*` headers | Ignore or refuse | Refuse: the caller expects to read them back |
| `ts` in the future | Store it, or use the current time | The current time. It is usually milliseconds, and RFC 9110 forbids a future `Last-Modified` |

**Types.** `mime.TypeByExtension` reads the host's tables, so two replicas could serve different types. A fixed table of extensions and the
library `mimetype` replace it. For 512 bytes, one run on a busy machine, the library takes 0.3 µs for a JPEG, 1.2 µs for random bytes and 5 µs for
text; `http.DetectContentType` takes 0.2, 0.3 and 0.8 µs, and knows no HEIC or QuickTime. Only files without a type pay this.

**The sandbox.** A list of exact passive types missed parameters and rarer containers. Exempting every `image/`, `video/` and `audio/` prefix is unsafe:
SVG is an image, and browsers take the last of a comma-separated list, so `image/png;a=b,text/html` is a page. A subtype with `xml`, or a slash
in the parameters, keeps the sandbox.

**Form headers.** `multipart.Reader` buffers up to 10 MiB of a part's headers, so 200 connections held 3 GiB. We kept the parser and bounded its input: 16 KiB
while it reads headers, charged to the memory limit by byte and by line, as are its buffer and gzip's window. The same 200 connections now leave the server at 36 MiB.

**Early replies.** The server discarded input for 500 ms after a refusal, which a phone's 2 MB outlasts. Reading the body before replying would make every
refusal slow. It now replies, half-closes, and discards while the client makes progress. 10 of 10 clients at 1 MB/s get their status.

## Wrong guesses

- `C:\album\(1).jpg` became `album(1).jpg`: Go's parser takes a backslash before punctuation as an escape. A value with an unescaped drive prefix now bypasses it.
- Through the gateway, `Range: bytes=0-1` would have detected the type from two bytes, because the first read returned only the range that was fetched.
- goseaweedfs was not available, so its row is tested with its request. Two npm clients run unchanged, directly and through the gateway.
