# `BenchTest` measured three different intervals

**Found by** a whole run of the tests at a load average of about 90: the report had no stream lag, since the consumer had seen no row.

**Cause,** inferred from the report. The generator, the consumer and the monitor each measured 8 s from the moment it was ready. The monitor had seen only 2 s of the load, so the generator was late.

**Fix.** The test gives them a common `--start-at`, as a benchmark does. Its rate, duration and assertions are unchanged.

**Cost.** The test takes about 20 s longer.
