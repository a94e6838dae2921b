# A changeset for tests ran, and lines vanished from a literal

**Found by** an independent tester (a model). A Liquibase changeset with `context:test` truncated a table in a rollout. In another file, the lines of
a default value that began with `#` were removed.

**Cause.** `ToolDirectives` ignored contexts and labels, and read each line without knowing whether it was inside quotes. The directives of every
other tool had the second fault too.

**Fix.** Only Liquibase's own arguments decide a context or label, so such a changeset is refused by line. `QuoteScanner` follows quotes from line to
line. It cannot evaluate `SET sql_mode`, and a wrong guess about a backslash could hide a down section, so the splitter compares its results with the
real tokens and refuses the file if they differ.

**Test.** `ToolDirectivesTest`.

**Cost.** A file with contexts or labels must be edited first.
