# A gateway refused a form with slow fields

Found by a model, from the limits of the fixes for [late forms](tokenless-gateway-refuses-late-forms.md) and [a missing spool](slow-fields-without-spool.md).

**Symptom.** At a gateway with a `monitor` token, a form with 368 s of fields before its file got 401. At one whose `$TMPDIR` was absent, a file of 9 MiB with 70 s of fields after it got 503.

**Cause.** The gateway opened no request at a replica before the file began, by when the token had ended. And a stream that had room in the spool went raw, so a slow trailer needed a second attempt.

**Fix.** A gateway that cannot renew tokens keeps the bytes before the file. If the token has only a minute left, or they exceed 1,088 KiB, it passes the whole form to a replica, with its `Content-MD5` and the name in its URL.
Every streamed file of a form is sent as a form. A name with a directory goes in the URL.

**Tests.** `TestFieldsOutlastTheFileDeadlineAtAGatewayThatCannotRenew`, `TestLateFormWithANameInTheURLAtAGatewayThatCannotRenew` and `TestFormWhoseSpoolFailsCanOutlastASlowTrailer`.
`TestStreamedFormKeepsTheNameInItsURL` guards the names. On real processes, both cases now get 201.

**Regressions** of the first fix, which a model tester of the clients found:

- The kept bytes had no bound, so a field of 240 MiB raised the gateway's peak RSS to 662 MiB. It is now 33 MiB. `TestLongFieldsEndTheRecordingOfAForm`.
- A form was passed on when its id expired, 5 minutes before the token ended. Replicas of 0.2.0 refused some, and without a spool none could be sent again. That is now so only in the token's last minute.
  The buffering of the file ends 30 s before the token; on real processes, 200 s of fields and 170 s of content got 401 without that. `TestGatewayThatCannotRenewParsesAFormAfterItsIDExpires`.
- Progress in the fields after the file did not renew the retry timeout, so a rolling restart failed 2 of 16 forms. `TestProgressInTheTrailerRenewsTheRetryTimeout`.

**Cost.** Such a gateway holds a copy of a form's first bytes, within `memory-limit`. Replicas parse every streamed form: on three busy cores, four uploads of 64 MiB took 0.85 to 1.22 s, against 0.91 to 1.54 s before.
