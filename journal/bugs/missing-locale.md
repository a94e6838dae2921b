# Globs that selected no table

Found by an independent tester (a model).

## How it showed

With a `LANG` that is not installed, `--tables größe` selected nothing. `--tables 'a, b'` omitted `b`.

## Cause

The JVM then decodes arguments as ASCII, and the launcher replaced only `C` and `POSIX`. The space was part of the glob.

## Fix

The launcher asks `locale charmap`. A glob counts with and without its surrounding spaces.

## Test

`StreamExecTest.selectsTablesDespiteAMissingLocaleAndASpaceAfterTheComma`.

## Cost

One more process at each start.
