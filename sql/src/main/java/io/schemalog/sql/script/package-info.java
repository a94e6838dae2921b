/** Splits migration files and dumps into classified statements with line numbers. */
@NullMarked
package io.schemalog.sql.script;

import org.jspecify.annotations.NullMarked;
