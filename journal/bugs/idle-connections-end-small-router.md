# Idle connections ended a small router

**Found by** a developer (a model), while checking the fix of [partial TLS records](partial-tls-records.md).

**Symptom.** A router with 64 MB and 9,500 authenticated TLS connections exited with `OutOfMemoryError`.

**Cause.** The limit was 10,000 connections with any heap. By class histograms before and after 3,000 of them, one takes 6.0 KB, or 7.3 KB with TLS.

**Fix.** A router admits one for each 16 KiB of its heap, and answers further ones with 1040.

**Test.** `ConnectionLimitTest`.

**Cost.** Routers below 180 MB admit fewer connections: about 6,600 with 128 MB, and 2,500 with 64 MB.
