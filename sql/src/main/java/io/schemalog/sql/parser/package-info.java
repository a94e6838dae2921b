/** MySQL's lexical rules, syntax errors, and the one entry to the Druid parser. */
@NullMarked
package io.schemalog.sql.parser;

import org.jspecify.annotations.NullMarked;
