# An escaped semicolon of a Play evolution stayed doubled

**Found by** an independent tester (a model). `DEFAULT 'text/html;; charset=utf-8'` gave rows two semicolons.

**Cause.** `ToolDirectives` knew Play's sections, but not its escape.

**Fix.** After `!Ups`, `;;` is one semicolon, and `${...}`, which Play can substitute, is refused by line. Play itself was not run.

**Test.** `ToolDirectivesTest`.

**Cost.** An evolution with `${` must be edited first.
