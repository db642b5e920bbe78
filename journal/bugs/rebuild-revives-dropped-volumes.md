# A rebuild revived dropped volumes

Found by a model tester of the operator's tools.

**Symptom.** With every server up, a rebuild demanded `--accept-loss`. Four volumes returned without a replica, and `status --check` kept failing.

**Cause.** A former holder never learned of a drop, and its entry was the only evidence left.

**Fix.** A volume with no present replica and no evidence of a live file stays unknown. A disk also asks for the drops of its former volumes at its start, and every 10 minutes.

**Tests.** `TestVolumeThatOnlyAFormerHolderKnowsStaysUnknown`.

**Cost.** The deleted ids of such a volume get 503 until `admin recover --declare-loss`. One listing for each disk in 10 minutes.
