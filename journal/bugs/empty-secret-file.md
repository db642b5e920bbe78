# An empty `--secret-file` passed the check for empty values

**Found by** a model tester of the command line.

**Symptom.** `admin access-key create --secret-file ""` was not refused as an empty value.

**Cause.** The parser expanded the empty path to the working directory before the check.

**Fix.** The parser refuses a blank path for a flag without an environment variable.

**Failed attempts.** None.

**Test.** `TestEmptyFlagValueIsRefusedIfItWouldChangePrivacyExpiryOrScope`.

**Cost.** Not measured.
