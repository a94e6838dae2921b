/** Resolves table DDL against table definitions by MySQL 8.4's rules. */
@NullMarked
package io.schemalog.sql.ddl;

import org.jspecify.annotations.NullMarked;
