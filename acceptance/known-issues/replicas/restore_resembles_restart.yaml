issue: 'A restored MySQL server that reuses a GTID unobserved, restarts and purges it is followed if its GTID sets and binary log files are those of a plain restart. Give a restored server a new `server_uuid`.'
failure: 'streamed ids: expected \[2, 3\], actual \[1, 3\]'
