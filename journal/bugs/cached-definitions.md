# Caches retained the definitions of dropped tables

Found by an independent tester (a model).

## How it showed

Creating and dropping wide tables ended a router or the servers, although one table existed at a time.

## Cause

`ObjectStore`, `CompiledPlanCache`, `ConverterCache` and `VersionCache` were bounded by count, and `PlanCache` did not charge its keys' definitions.

## Fix

The first three are also bounded by size, `VersionCache` holds weak references, and `PlanCache` charges each plan a quarter of its definition. The caches in stream consumers are still bounded only by count.

## Test

`RetainedDefinitionsTest.cachesReleaseTheDefinitionsOfDroppedTables`, seen to fail without the fix. It does not cover `VersionCache`.

## Cost

A router caches fewer plans, and a server whose tables' distinct definitions exceed 1/32 of its heap compiles plans again. Not measured.
