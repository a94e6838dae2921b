# The SQL parser

## Problem

The first choice was Druid's MySQL parser, because it had produced a complete tree for all 1,225 statements of the real schemas. The plan was to convert its tree to our types and refuse any node that we do not handle. That is safe only if the tree records everything in the text, and if the text that Druid accepts means the same to MySQL.

## Option 1: Druid 1.2.28 behind a checking front end

This was built first (commit 9e117d4 has it as `SqlParser`): our lexer unwrapped versioned comments, limited nesting and refused other dialects' symbols, and Druid parsed the rest. Before writing the converters we probed it with statements written to cover MySQL's grammar rather than its common subset.

**DDL, 84 statements.** Druid rejected 11 valid ones:

- `ALTER TABLE t DEFAULT CHARSET=latin1`, `CONVERT TO CHARSET`, `RENAME TABLES`, `ADD (a INT, INDEX (a))`
- the attributes `INVISIBLE`, `SRID`, `ASCII` and `SERIAL DEFAULT VALUE`, and the type `LONG VARCHAR`
- a column named `clustered`, and adjacent string literals in a default

It accepted invalid ones such as `ADD a INT DROP b` and `TRUNCATE a, b`. The missing comma leaves no trace in the tree, so no converter can refuse it.

**Queries, 85 expressions and 17 statements.** Druid's precedence differs from MySQL's: `a = b IN (1)` becomes `(a = b) IN (1)`, and `a >= b+1 BETWEEN 1 AND 2` and `a BETWEEN x AND y = 1` are grouped wrongly too. That is a wrong answer without an error. It cannot parse `VALUES (...) AS new`, and it accepts `IN ()`, `a IS 3`, `==` and `NULLS FIRST`. The first parse and print of a point select in a fresh JVM took 299, 374 and 384 ms (wall time, busy machine, no AOT cache), which a query loop would have paid.

## Option 2: recursive descent over one lexer (chosen)

`SqlLexer` and `TokenCursor` serve the script splitter and the grammars of DDL, queries and session statements. Every token must be consumed by a rule, so nothing is dropped unnoticed, and a syntax error can say what was expected. The lexer was needed under either option.

The cost is that we own the grammar. It is checked against MySQL itself (see `ddl-resolution.md`), and it replayed the three real schemas exactly at the first attempt. Expressions that nothing evaluates (`CHECK`, generated columns, partitions) are skipped as balanced parentheses, so replay does not find syntax errors inside them.

## Wrong guess

"100% of a real corpus" was read as "covers the grammar". The corpus came from three projects, and it measured only whether a tree was produced, not whether invalid text was refused or whether the tree was right.
