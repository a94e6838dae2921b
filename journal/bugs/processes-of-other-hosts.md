# The `processes` file had wrong groups for other machines

Found by a developer (a model) who reviewed an earlier fix.

**Symptom.** After moves, a machine's file listed groups for other hosts that differed from those hosts' own.

**Cause.** The pid file of a server that had moved away, or a refused `--whole-process`, recorded the other host.

**Fix.** Only this machine's addresses are recorded, and only after the checks of a start. Once the file exists, pid files of stopped servers add no host.

**Test.** `ProcessGroupsTest.fileOmitsTheProcessesOfOtherMachines`.

**Cost.** One `bind` for each host at a start; not measured.
