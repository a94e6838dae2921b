# One slow sync delayed the next election

Found by an independent tester (a model).

## How it showed

The voters' syncs stalled once for 10 s, and the candidate was killed. The two healthy servers elected no primary for 35 to 44 s; 0.4.0 took 2 s.

## Cause

A voter waited three times its last save of a term, whatever happened to the candidate.

## Fix

A voter campaigns as soon as its candidate's connection closes. A single slow save counts for at most four election timeouts.

Three tighter limits (one election timeout, doubled or quadrupled by failed terms, and for voters only) each made `electionAmongThreeEndsWithSlowSyncs` miss its bound: a voter cannot tell a paused candidate from one whose disk is as slow as its own. So after a long sync, a candidate that is paused, not killed, is still awaited for 13 to 20 election timeouts.

## Test

`SlowMemberTest.oneLongSyncDoesNotDelayTheElectionAfterAFailedCandidate`. Its first version did not report the closed connection to the voters; both versions fail without the fix.

## Cost

None seen.
