# A unit could not take over the servers of a new machine

Found by an independent tester (a model).

**Symptom.** The unit that `cluster replace` named exited with "already running".

**Cause.** It took over only if one of its servers was down, and on a new machine all run alone.

**Fix.** It also takes over if each packed server runs alone, and under no foreground command.

**Test.** `OperatorCommandTest.wholeProcessTakesOverServersThatAllRunAlone`.

**Cost.** None: only a start that was refused changes.
