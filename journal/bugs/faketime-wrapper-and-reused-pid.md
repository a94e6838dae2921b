# Tests with `faketime` failed about once in 150 runs

Found by a developer (a model).

**Symptom.** `faketime: sem_open: File exists`.

**Cause.** A killed process leaves a semaphore that is named after its pid, and the wrapper fails if it gets that pid. The tool's probe and the search for its library still ran the wrapper.

**Fix.** All tests preload the library, which tolerates that semaphore.

**Test.** By hand, with a semaphore of the process's own pid. There is no cost.
