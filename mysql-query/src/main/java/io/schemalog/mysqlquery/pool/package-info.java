/** The connections that run statements, with the tables that each has pinned. */
@NullMarked
package io.schemalog.mysqlquery.pool;

import org.jspecify.annotations.NullMarked;
