# A slow upload got 503 after its hedge was saved

Suspected by a model tester of the holder check, and reproduced in simulated time. No release had that check.

**Symptom.** An upload's second vote came just before its timeout, and another replica had meanwhile saved the same content. The upload got 503 instead of 201.

**Cause.** Its commit was refused, since the file had other holders. The lookup that explains a failure had run during the wait for votes, and still said "not saved".

**Fix.** The start of a commit discards that lookup.

**Elsewhere.** A stream discards it at each extent. An upload whose voting fails still uses it, in order to answer within a second.

**Test.** `TestSlowUploadSucceedsAfterItsHedgeWasSaved`.

**Cost.** One more lookup in that case.
