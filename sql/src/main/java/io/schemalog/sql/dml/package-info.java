/**
 * The syntax of MySQL's queries and row changes, for statements that MySQL executes as they were
 * written. The parser accepts some invalid text, which MySQL then rejects.
 */
@NullMarked
package io.schemalog.sql.dml;

import org.jspecify.annotations.NullMarked;
