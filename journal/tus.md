# Resumable uploads

## Problem

A phone whose link drops twice sent 900 MB for a video of 500 MB. The goal is 530 MB, also if its gateway is killed once.
The index already had the commands: append a part at an expected offset, and record one finished copy. tusd's handler parses the protocol.

## What a fault costs

The test resets the connection, loses it silently, and kills the gateway. Its client resumes at the other gateway without a delay, as tus-js-client does.
The figures are the MB sent beyond a video of 100 MB, on loopback with socket buffers of up to 32 MiB, at a load average of 50 to 75 on 32 cores.

| Part size | `HEAD` | Runs |
|---|---|---|
| 4 MiB | Answers at once | 24.5, 31.7, 35.3, 35.5, 38.8 |
| 2 MiB | Answers at once | 23.3, 26.1, 26.2, 27.2, 34.0, 48.0 |
| 4 MiB | Waits for a stable offset | 11.7, 11.8, 12.2, 12.8, 14.8, 14.9 |
| **2 MiB** | **Waits for a stable offset** | 7.6, 8.3, 9.3, 9.4, 9.6, 11.0 |

The wrong guess was that the part size decides. Most of the loss was a race: the first gateway was still saving what its socket had buffered when the client asked for the offset.
The client then sent about 10 MB from a stale offset before it got 409. Smaller parts made the drain slower, and gained nothing.
So `HEAD` reads the offset until it has not changed for 0.2 s. That is only an optimization; the conditional append keeps the content right.

Not built:

- **A `HEAD` that fences the earlier writer,** as tusd's locks do. It would discard the buffered bytes, make `HEAD` a write, and let a progress poll end an upload.
- **Accepting a stale `PATCH` whose bytes equal the stored ones.** The protocol requires 409, and the comparison reads the parts.
- **Streaming each part to the replicas.** The replica and the gateway would time out together on a silent link, and lose the part.

## Time and memory

One client, tmpfs, a load average of 48; median and maximum in ms. tus used creation-with-upload.

| Size | `/submit` | tus |
|---|---|---|
| 4 KiB | 6, 23 | 28, 66 |
| 2.25 MB | 13, 36 | 65, 76 |
| 300 MB | 1,314, 1,491 | 4,894, 5,598 |

A request then received and saved in turn, and computed an MD5 that only S3 needs. With one part of overlap and no MD5, 300 MB took 2.6, 3.9 and 4.0 s instead of 4.7, 5.1 and 5.6 s,
and the gateway's CPU time fell by a third (load average about 80; the two changes were not timed apart). `/submit` took 0.8 to 1.4 s. The final copy still writes every byte again.
With `memory-limit` 64 MiB, 100 clients at 400 KB/s got three 503s. 400 clients got 1,700 and all finished, with 3% of the bytes repeated and a peak RSS of 229 MiB.
A later run peaked at 207 MiB. The budget held at 48 MiB, and a heap profile showed no leak: 33 MiB were live beside the ballast, partly the Go client's copies of parts of exactly 256 KiB, which go in frames.
The collector lets as much garbage accumulate as the live heap and `gc-headroom` together.

That profile had missed the worst moment. When memory is short, every request ends its part at once, and another profile had 88 MiB of such copies beside the 48 MiB of parts.
Copies now count, and may take an eighth of the budget. A part waits for its turn, since a refusal would discard received bytes, and its save is what frees memory.
Peak RSS in MiB for 400 clients, alternating, at a load average of about 200: 291, 367 and 301 before; 193, 184 and 187 after. The same clients at `/submit` gave 173 in one run.
Failed attempts rose from 1,298, 1,867 and 1,223 to 1,541, 2,702 and 2,153. Rejected: reserving the copies for the whole request, which would admit a third as many slow clients.

Those runs had 6 cores. With 32, two runs reached 217 and 220 MiB. The heap then held 33 MiB of the 16 and 64 KiB buffers from which first segments grow, idle and no longer counted.
A long part now starts with its whole segment, outside the heap, and in the share of streams: 180, 168 and 178 MiB, against 261, 274 and 407 without either change (load average 120 to 490).

## Other decisions

- **The final copy belongs to the gateway, not to the request.** Otherwise a proxy's timeout would restart the copy of a long video forever.
- **An upload token is counted in the index.** It names one id, which a tus upload cannot use, since an id expires in a minute. Without the count, a browser's token for one photo would permit any number for six minutes.
  The counter is a row of the upload table, which already has timers. It outlives the upload, or a termination would free the token.
- **A truncated body gets 409.** tus-js-client gives up after any other 4xx but 423, and a 5xx would count a phone's tunnel as our failure.
- **A 401, 403 or 404 about the gateway's own files becomes 503.** A client takes a 4xx of `HEAD` as the end of its upload, and starts again.
- **Malformed metadata is refused.** tusd drops such a pair, which could make a private file public.
- **tusd is at 2.9.1,** since 2.10 needs Go 1.26.11.
