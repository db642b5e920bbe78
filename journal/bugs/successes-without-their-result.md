# Requests succeeded although a part of their input was ignored

**Found by** a model tester of the clients; the last row by reading the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| PutBucketAcl `private` got 200 on a public bucket, which stayed public | The check reported every bucket as private | 501, and GetBucketAcl shows `AllUsers` | `TestPublicBucketAllowsOnlyDownloads` |
| An `aws-chunked` body with `UNSIGNED-PAYLOAD` and no trailer was stored with its framing | Only the payload hash and the trailer selected the decoder | `Content-Encoding` selects it too, if `x-amz-decoded-content-length` is present and differs from the body's length | `TestChunksAreDecodedWithoutAStreamingPayloadHash` |
| A chunked tus PATCH above `Upload-Length` got 413, but left a finished, truncated file | The last part was saved before the excess was seen | That part is saved only after the body has ended | `checkExcessBytes` |
| A tus PATCH with bytes at the full offset got 204 | tusd does not read that body | 413 | `checkExcessBytes` |
| `smalti get ID1 ID2` wrote the first file to the path `ID2` | The second argument is a path | It is refused; `./ID2` and `--output` work | `TestGetRefusesAnIDAsItsSecondArgument` |
| An overtaken tus PATCH could get 409, and so resume, with bytes that were not compared | A read error in a refused part counted as the end of the body | 400, as when the part cannot be opened | `TestReadErrorInARefusedPartIsNotTheEndOfTheBody` |

**Rejected.** Decoding on `Content-Encoding: aws-chunked` alone: a client may copy that header from another store's metadata, with a plain body.

**Cost.** A script that runs `smalti get "$fid" "$fid"` needs `--output`.
