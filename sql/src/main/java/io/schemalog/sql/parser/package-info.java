/** MySQL's lexical rules and syntax errors, shared by the grammars of DDL, queries and sessions. */
@NullMarked
package io.schemalog.sql.parser;

import org.jspecify.annotations.NullMarked;
