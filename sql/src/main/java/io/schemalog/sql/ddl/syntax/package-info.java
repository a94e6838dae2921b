/** The grammar of MySQL 8.4's table DDL and its syntax tree. Knows no table definition. */
@NullMarked
package io.schemalog.sql.ddl.syntax;

import org.jspecify.annotations.NullMarked;
