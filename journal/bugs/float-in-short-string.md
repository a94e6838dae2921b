# A FLOAT that does not fit a short string

Found by an independent tester (a model).

## How it showed

Once a `FLOAT` kept all its digits in a string, copying 19.99 to `VARCHAR(6)` failed with 1406.

## Cause

MySQL rounds the digits to the column's length.

## Fix

Fraction digits are rounded to fit. Values below 0.1 or with an exponent still get 1406 if they are too long.

## Test

`NumericDifferentialTest.floatIsRoundedToTheLengthOfAString`.

## Cost

None.
