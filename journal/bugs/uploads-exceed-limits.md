# Slow uploads exceeded the memory limit, and refused ones took the reserve connections

**Found by** a model tester of the HTTP interfaces.

**Symptom.** 2,500 uploads of 256 KB that started together held 640 MiB at a `memory-limit` of 128 MiB. With 1,400 slow uploads at a `max-connections` of 200, every health check was reset.

**Cause.** Admission reserved a few KiB, and the first segment then grew to 256 KiB unchecked. A refused body was discarded for up to 10 minutes on a connection that still counted, so refusals caused further refusals.

**Fix.** Every allocation of a `Content` needs room in its budget, which covers volume servers, gateways and `/submit`. That alone left 1.4 times the limit, because a buffer was counted only after its `mmap`; it is now counted before.
A connection that only discards leaves the
count and joins a separate one of at most 1,024; beyond that it closes half a second after its reply.

**Tests.** `TestFirstSegmentsGrowOnlyWithinTheLimit` (internal/bufferpool) and `TestRefusedBodiesDoNotCountAsConnections` (internal/httpserver).

**Cost.** At the memory limit, an admitted upload can get 503 after waiting 700 ms. A node may have 1,024 more descriptors open.
