# A gateway refused a form with slow fields

Found by a model, from the limits of the fixes for [late forms](bug-tokenless-gateway-refuses-late-forms.md) and [a missing spool](bug-slow-fields-without-spool.md).

**Symptom.** At a gateway with a `monitor` token, a form with 368 s of fields before its file got 401. At one whose `$TMPDIR` was absent, a file of 9 MiB with 70 s of fields after it got 503.

**Cause.** The gateway opened no request at a replica before the file began, by when the token had ended. And a stream that had room in the spool went raw, so a slow trailer needed a second attempt.

**Fix.** A gateway that cannot renew tokens keeps the bytes before the file. If the id expires first, it passes the whole form to a replica, with its `Content-MD5` and the name in its URL.
Every streamed file of a form is sent as a form. A name with a directory goes in the URL.

**Tests.** `TestFieldsOutlastTheIDAtAGatewayThatCannotRenew`, `TestLateFormWithANameInTheURLAtAGatewayThatCannotRenew` and `TestFormWhoseSpoolFailsCanOutlastASlowTrailer`.
`TestStreamedFormKeepsTheNameInItsURL` guards the names. On real processes, both cases now get 201.

**Cost.** Such a gateway holds a copy of a form's first bytes, within `memory-limit`. Replicas parse every streamed form: on three busy cores, four uploads of 64 MiB took 0.85 to 1.22 s, against 0.91 to 1.54 s before.
