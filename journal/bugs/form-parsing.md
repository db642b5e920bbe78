# Valid forms were refused or altered, and some request fields ignored

**Found by** model testers of the HTTP interfaces and of the clients, and a model's review of the assumptions about mime/multipart.

| Symptom | Cause | Fix |
|---|---|---|
| A quoted-printable part was stored decoded | `NextPart` decodes it | `NextRawPart` |
| A field of over 16 KiB before the file got 400 | A longer first part was taken for the file | Up to 1 MiB, the limit of all fields, is buffered within `memory-limit`. A part named `file` is still streamed after 16 KiB |
| A control character in a file name got 400 | net/textproto refuses it | The input is passed on line by line around delimiters, so header bytes are known, and such characters become `_` |
| `DELETE` ignored `If-Match` | Only reads evaluated conditions | 412, and the file stays |
| `/submit?contentType=` restricted nothing | Unknown parameters pass | 400 |
| A range that ended beyond 2^63 got 416 | net/http parses 63 bits | The position is limited first |

A model tester of these fixes found two faults in them:

| Symptom | Cause | Fix |
|---|---|---|
| A form of 24 MiB of negative numbers took 80 s instead of 0.7 s through a gateway | Each line that began with `-` ended a read, and became an HTTP chunk | Only a line that begins with the delimiter does |
| A conditional `DELETE` erased a file that failed its condition, in 53 of 2,400 races with its upload | An absent file met every condition, and the upload committed before the delete | Only a deleted file does. An id without a file gets 404, and stays usable |

The broken pipe of a refused form is in [bug-stalled-downloads](stalled-downloads.md).

**Tests.** internal/blobapi/form_test.go, whose 5,000 seeded forms check that content is never altered; `TestRequests` (test/frontdoor).

**Cost.** A form's bytes are copied and scanned once more, and it holds 4 KiB more. Unmeasured.
