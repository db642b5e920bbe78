# The status was healthy while all forwarded files got 503

**Found by** a model tester of the import.

**Symptom.** After a rebuild without two servers, which returned, 40 of 40 forwarded files got the documented 503. `status --check` passed, and `admin imports` said that requests are forwarded.

**Cause.** Neither read whether the rebuild may lack a part.

**Fix.** Until the import is finished, that state makes the verdict on reads fail, and both commands name the two ways to end it.

**Test.** `TestSealedPartDoesNotHideAnAbsentLaterPart` in `test/imports`.

**Cost.** One field in each of the two responses.
