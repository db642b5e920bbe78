# The status said that uploads work at servers without free memory

**Found by** the model that wrote [the dry run](../status.md), as a known gap.

**Symptom.** A volume server whose requests had used up its memory for uploads refused every upload, and passed the dry run.

**Cause.** The dry run reserved no memory.

**Fix.** The coordinator and the second replica make the check that a small upload gets. Streams are refused from 85% of the limit on, which does not fail the dry run.

**Test.** `TestDryRunFailsAtTheMemoryLimit`.

**Cost.** `smalti status --check` can fail during an overload.
