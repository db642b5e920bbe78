# Commands reported success before a rebuild would keep their effect

**Found by** a model tester of the operator's tools.

**Symptom.** Three metadata disks were lost as soon as `admin finalize` from 0.1.0 had returned. `admin recover` found no volume server, or only some. A rebuild within a second of `admin finish-import` turned the forwarding on again.

**Cause.** Both commands returned after their commit. The volume servers learned of it with a heartbeat, and wrote their catalogs up to 0.2 s later.

**Fix.** Both now call `PersistCatalogs`. The finalize waits for every volume server, and a repeated one for every reachable one. `reserve`, `forward` and `finish-import` wait for two servers, since a rebuild takes the newest settings of any.
Deletes, drops and published maps already waited. A rebuild seals every volume, and forgets drains and pauses by design.

**Tests.** `TestRecoveryWorksAsSoonAsTheFinalizeHasReturned`, `TestRecoveryKeepsImportSettingsAsSoonAsTheirCommandHasReturned`.

**Cost.** One more procedure. These commands can now fail after they took effect, and then say so.
