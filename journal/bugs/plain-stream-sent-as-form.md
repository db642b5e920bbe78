# A plain stream without a spool was sent as a form

**Found by** the model that fixed [late forms at a gateway](tokenless-gateway-refuses-late-forms.md). No release has the bug.

**Symptom.** The client encoded every long stream of unknown length as a form if its spool had no room for it, also one that did not come from a form.
The mock server of the tests, which parses no forms, saved 1,177 bytes for 1,000. By reading: a real server removes the directory from such a name, and a read of 0 bytes panics.

**Cause.** [The fix for slow fields](slow-fields-without-spool.md) ignored the result of the type assertion to `formStream`.

**Fix.** Only a `formStream` is encoded as a form.

**Test.** `TestPlainStreamWithoutASpoolIsNotSentAsAForm`.

**Cost.** None.
