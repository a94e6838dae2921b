# Wrong times from one wrong clock

Found by an independent tester (a model).

## How it showed

`--from now` skipped a write after a failover to a server whose clock was ahead. One entry from a clock 2 h ahead made `--from TIME` and `--at` wrong for 2 h.

## Cause

Each primary stamped entries by its own clock, and timestamps never decrease.

## Fix

Each server samples its peers' clocks on connecting and every 5 s, and uses the median of the three. A sample is an interval as long as its round trip, so a delay or pause corrects nothing.
A tester (a model) then found that the first write after a step of all clocks had the old time. A server now looks for a step every 100 ms, and samples again; [writes wait for those samples](clock-step-hides-write.md).
Letting timestamps decrease was rejected: the log's index, retention and readers of earlier releases search by them.

## Test

`ShardClockTest`.

## Cost

Two small exchanges for each server every 5 s, and two more clock readings for each timestamp. Two wrong clocks still give wrong times.

## Why two wrong clocks stay wrong

Two clocks that jump 2 h ahead look exactly like two that were 2 h behind and have been corrected, and likewise for the jump back. The true times of the entries in between are
recorded nowhere. [Times after the correction](times-after-clock-correction.md) are found.
