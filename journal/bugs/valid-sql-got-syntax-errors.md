# Valid but unsupported SQL got a syntax error

**Found by** an independent tester (a model). 0.4.0 has it too.

**Symptom.** `SELECT CURRENT_TIMESTAMP`, `SELECT NOW(6)`, adjacent strings and similar forms got 1064 or 1054, where the manual promises 1235.

**Cause.** The parsers recognize unsupported syntax from lists, which lacked these.

**Fix.** The lists have the missing clock keywords, modifiers, literals and operators. Without a table, three functions need no parentheses, as in MySQL. The parsers still do not have MySQL's whole grammar.

**Tests.** `QueryParserTest.refusesUnsupportedSqlByName` and `SessionStatementParserTest`; 22 new cases failed before.

**Cost.** A few invalid statements, such as `a = 1 2`, get 1235 instead of 1064.
