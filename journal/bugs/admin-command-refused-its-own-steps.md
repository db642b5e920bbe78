# An admin command with several steps could refuse its own effect

**Found by** a model tester's reading of the guards of admin commands.

**Symptom.** Another admin command followed the last step of `confirm-stopped` or `accept-loss`. The command was then repeated, and could fail, as with "no volume waits for one of" its addresses. Only a unit test has shown the repetition.

**Cause.** The outcome of a handler with steps is recorded by a last command. Its refusal was reported as "has not taken effect".

**Fix.** A handler that has applied a step and succeeded returns its response. The other command has already outdated every late copy.

**Failed attempts.** None.

**Tests.** `TestCommandAfterTheLastStepCausesNoRepetition` in `internal/meta/commandguard`.

**Cost.** None. The handler still runs again if the other command comes between two steps, or if the response is lost.
