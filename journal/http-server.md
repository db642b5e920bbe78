# The HTTP server

**Problem.** At the baseline, a 4 KiB read over HTTP cost the servers 168 µs of CPU, and the same read over binary frames
111 µs. For each request, `net/http` starts a goroutine that watches for a disconnect, moves several timers, and allocates a
request, a context and two header maps. Its 4 KiB output buffer also splits a 4 KiB file and its headers into two writes.

**Decision.** `internal/httpserver` is the default; `--standard-http` selected `net/http`, until [admission](admission.md) needed the connection loop.

## Options

1. **`net/http`.** Measured below.
2. **`fasthttp` as the server.** Not built. Its handlers have their own types, so each handler would exist twice or the
   switch would be lost, and its adapter for `http.Handler` builds a new request each time.
3. **`fasthttp`'s parser under our own connection loop.** This was the plan, and was dropped before it was written: the parsed
   headers must be copied into an `http.Header` anyway, and it would be a second opinion on where a request ends.
4. **A strict parser for the common form, and `http.ReadRequest` for the rest.** Chosen. The strict parser is 50 lines. It
   copies the head into one string, of which the method, path and header values are substrings, so handlers may keep them.
   It declines anything that needs interpretation: escapes, repeated headers, chunks, `Expect`, HTTP/1.0. The cases that
   request smuggling exploits thus stay with the standard library.

One test sends 55 raw exchanges, valid and malformed, to both servers and requires the same answers. A fuzz target requires
that the strict parser and `http.ReadRequest` agree on whatever the first accepts.

## Figures

One binary with and without the switch, alternately, three runs of 3 s each. 32 cores shared by 5 metadata nodes, 12 volume
servers and the load generator: `make compare ARGS="--protocols http --duration 3s '^(read-4k|assign|upload-4k)'"`.

| | `net/http`, per second | `httpserver`, per second | Server CPU, µs (median) | p99, ms (median) |
|---|---|---|---|---|
| Read, 4 KiB | 107,781; 112,103; 114,986 | 157,340; 157,897; 161,238 | 163 → 108 | 16.8 → 7.9 |
| Assign | 180,667; 182,058; 191,822 | 229,915; 230,391; 235,154 | 80 → 56 | 7.9 → 6.0 |
| Assign and upload, 4 KiB | 36,970; 45,468; 51,051 | 53,495; 55,613; 57,148 | 428 → 337 | 36.3 → 31.8 |

Assigns passed their goal of 204,000/s. Reads missed theirs of 208,000/s at this commit. In a profile of the read workload,
over all server processes, the HTTP layer is about a quarter of the CPU, nearly all of it inside `read` and `write`. The Go
scheduler's sleeping and waking is another quarter, and its monitor thread a tenth. Raw system calls, which bypass, gained nothing measurable ([rpc.md](rpc.md)).

## Wrong guesses and what they cost

- **Three threads cap a busy server.** `smalti dev` gives each of 12 volume servers 3 of 32 cores. With 6, reads were 157,499,
  158,132 and 166,187/s, and uploads 56,650, 56,731 and 60,527/s: the medians moved by under 2%. The default stayed.
- **One context for all requests.** The first version did that. Handlers derive timeouts from it, and each derivation locks
  the parent, so every connection now has its own.
- A handler no longer learns that its client has disconnected until it reads or writes. Every wait in a handler needs its own
  bound, which the one-second limit on a 503 required anyway.
