# A repeated admin command refused the effect of its own steps

**Found by** a model that read the [fix for the last step](admin-command-refused-its-own-steps.md). It was not shown on real processes.

**How it showed.** `confirm-stopped` or `accept-loss` applied a step, and then lost its response or met another admin command. Its repetition found nothing left that it might do, and failed.

**Cause.** The log recorded only a command's outcome, so a repetition looked like a new command.

**Fix.** The command history has the ids of the last 256 commands that have applied a step. A handler does not repeat its entry checks for such a command.

**Test.** `TestRepetitionAfterAnAppliedStepIsNotRefused`.

**Cost.** Up to 2 KiB in a snapshot.
