# Release 0.3.0 ignored a pause of encoding

**Found by** a model tester of upgrades.

**Symptom.** Against metadata nodes of 0.3.0, `admin pause encoding` exited with 0. Volumes were encoded after the finalize.

**Cause.** The request has a field that 0.3.0 does not know, and only a later node checked the cluster version.

**Fix.** The command reads the cluster version first, and fails below 4, as a later node does.

**Test.** `TestPauseOfEncodingFailsAtANodeThatWouldIgnoreIt` in `internal/command/cli`.

**Cost.** Two more calls. Not measured.
