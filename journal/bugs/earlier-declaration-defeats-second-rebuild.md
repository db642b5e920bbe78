# An earlier declaration of loss keeps files at 503 after a rebuild with every server

**Found by** a model tester of the fix for [a rebuild from replaced servers](rebuild-from-replaced-servers.md), on real processes. No release had the bug.

**How it showed.** A cluster had once declared a server lost. It was later rebuilt without two servers, and then again with them. All 30 files still got 503.

**Cause.** A rebuild keeps `may_lack_deletes` after a declaration, which makes the disks forget the absent servers. It did so for any declaration, also one from before the flag.

**Fix.** A volume records the recovery count of the rebuild that first set the flag, in `unproven_since_recovery`. A loss epoch contains the recovery count of its log, so only a declaration in that log or a later one keeps the flag.

**Rejected.** Comparing with the volume's epoch, which needs no field. Each rebuild raises that epoch, so the second rebuild after a declaration would serve deleted files.

`may_lack_files` of a volume with an absent former disk had the same fault, and has `incomplete_since_recovery`.

**Tests.** `test/fencing/earlier_declaration_test.go`, `TestOnlyALaterDeclarationKeepsAVolumeIncomplete`.

**Cost.** Three bytes in each record of a volume with the flag. The speed was not measured.
