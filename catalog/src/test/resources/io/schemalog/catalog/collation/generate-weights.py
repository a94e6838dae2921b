#!/usr/bin/env python3
"""Writes the weight files of the package io.schemalog.catalog.collation, and prints their CRC-32s.

Usage: generate-weights.py SOCKET OUTPUT_DIRECTORY

SOCKET belongs to a scratch MySQL 8.4 server whose root user has no password; `mysql` is on PATH.
The files record what WEIGHT_STRING and LIKE return for each code point. A released file must never
change, since the shard of a row depends on it. CodePointMap describes the format.
"""
import collections
import pathlib
import struct
import subprocess
import sys
import zlib

COLLATIONS = ["utf8mb4_0900_ai_ci", "utf8mb4_unicode_ci", "utf8mb4_general_ci", "latin1_swedish_ci", "latin1_bin"]
CODE_POINT_COUNT = 0x110000

# Surrogates are not characters. They get the values of U+FFFD.
SETUP = f"""
DROP DATABASE IF EXISTS weights; CREATE DATABASE weights; USE weights;
SET cte_max_recursion_depth = {CODE_POINT_COUNT};
CREATE TABLE characters (code_point INT PRIMARY KEY, value VARCHAR(1) CHARSET utf8mb4);
INSERT INTO characters
WITH RECURSIVE numbers (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM numbers WHERE n < {CODE_POINT_COUNT - 1})
SELECT n, CHAR(IF(n BETWEEN 0xD800 AND 0xDFFF, 0xFFFD, n) USING utf32) FROM numbers;
"""


def run_sql(sql):
    command = ["mysql", "--no-defaults", "-uroot", "-S", sys.argv[1], "-NB", "--default-character-set=utf8mb4"]
    output = subprocess.run(command, input=sql, stdout=subprocess.PIPE, text=True, check=True).stdout
    return [line.split("\t") for line in output.splitlines()]


def format_text(expression, collation):
    return f"CONVERT({expression} USING {collation.split('_')[0]}) COLLATE {collation}"


def read_weights(collation):
    """Returns the 16-bit weights of each code point. One that latin1 lacks has those of '?'."""
    digit_count = 2 if collation.startswith("latin1") else 4
    rows = run_sql(
        f"SELECT HEX(WEIGHT_STRING({format_text('value', collation)})) FROM weights.characters ORDER BY code_point")
    return [tuple(int(digits[start:start + digit_count], 16) for start in range(0, len(digits), digit_count))
            for digits, in rows]


def read_like_folds(collation, weights):
    """Returns for each code point the lowest one that it matches in LIKE, as two 16-bit halves.

    Code points with equal weights need not match, so each is tested against the lowest of its group.
    """
    folds = list(range(CODE_POINT_COUNT))
    groups = collections.defaultdict(list)
    for code_point, key in enumerate(weights):
        groups[key].append(code_point)
    pending = [group for group in groups.values() if len(group) > 1]
    while pending:
        pairs = ",".join(f"({group[0]},{member})" for group in pending for member in group[1:])
        matches = run_sql(f"""
            USE weights; CREATE TEMPORARY TABLE pairs (lowest INT, member INT); INSERT INTO pairs VALUES {pairs};
            SELECT lowest, member FROM pairs
            STRAIGHT_JOIN characters a ON a.code_point = member STRAIGHT_JOIN characters b ON b.code_point = lowest
            WHERE {format_text('a.value', collation)}
              LIKE {format_text("IF(lowest IN (37, 95, 92), CONCAT(CHAR(92 USING utf8mb4), b.value), b.value)", collation)}
            """)
        for lowest, member in matches:
            folds[int(member)] = int(lowest)
        unmatched = [[member for member in group[1:] if folds[member] == member] for group in pending]
        # Supplementary characters of utf8mb4_unicode_ci share one weight and match only themselves.
        pending = [group for group in unmatched if 1 < len(group) < 0x10000]
    return [(fold >> 16, fold & 0xFFFF) for fold in folds]


def encode_map(values):
    starts, steps, offsets, units = [], [], [], []
    for code_point, value in enumerate(values):
        previous = values[code_point - 1] if code_point else None
        step = None
        if value == previous:
            step = 0
        elif value and previous and value == previous[:-1] + (previous[-1] + 1,):
            step = 1
        if step is not None and (step == steps[-1] or starts[-1] == code_point - 1):
            steps[-1] = step
        else:
            starts.append(code_point)
            steps.append(0)
            offsets.append(len(units))
            units.extend(value)
    count = len(starts)
    return struct.pack(f">ii{count}i{count}b{count + 1}H{len(units)}H",
                       count, len(units), *starts, *steps, *offsets, len(units), *units)


def main():
    run_sql(SETUP)
    for collation in COLLATIONS:
        weights = read_weights(collation)
        content = encode_map(weights) + encode_map(read_like_folds(collation, weights))
        pathlib.Path(sys.argv[2], collation + ".weights").write_bytes(content)
        print(f"{collation} {len(content)} bytes, CRC-32 0x{zlib.crc32(content):08X}")
    run_sql("DROP DATABASE weights")


main()
