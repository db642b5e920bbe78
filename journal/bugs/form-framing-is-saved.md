# A server of 0.1.0 saved a gateway's form with its framing

**Found by** a model tester of the fixes to the gateway. No release has the bug.

**Symptom.** During an upgrade from 0.1.0, a late form, or a long one without a spool, got 201. The file was the whole multipart body.

**Cause.** The gateway passed those on as forms, with `PUT`. Release 0.1.0 parses only a `POST`.

**Fix.** The client sends a form with `POST`.

**Test.** `TestFormsAreSentWithPOST`.

**Cost.** None.
