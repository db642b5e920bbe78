# Without a spool, slow fields after a long file got 503

**Found by** a model, from the limits of [an earlier fix](slow-forms-at-gateway.md).

**Symptom.** A form with a file of over 8 MiB got 503 if its later fields took 30 s: at a gateway with `spool-limit = 0`, and at `/submit` of any node, which never has a spool.

**Cause.** The file goes to the replica as a raw body, which must not end before the whole form is checked. The replica saw no byte meanwhile, ended the request as stalled, and nothing could be sent again.

**Fix.** The gateway reads the rest of a form in steps. If the spool has no room for the file when its stream starts, the client sends it as a form, with one byte of epilogue for each byte of those steps.
Every release saves a form only at the end of its body, so a form that is refused later still stores nothing. A header that lengthens the replica's timeout was rejected: any uploader could send it.

**[Fixed later.](gateway-refuses-slow-fields.md)** A stream whose spool failed after its start was still raw. So was one whose name came from the URL and had a backslash.

**Test.** `TestSlowFieldsAfterALongFileWithoutASpool` in `test/frontdoor`, which waits 34 s.

**Cost.** For these streams the replica parses a form, as for a direct upload. That is not measured.
