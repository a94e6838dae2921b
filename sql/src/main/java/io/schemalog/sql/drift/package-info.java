/**
 * Describes how tables differ between shards or from an intended schema, and plans the DDL that
 * removes the differences. Tables and columns are matched by identity. No I/O.
 */
@NullMarked
package io.schemalog.sql.drift;

import org.jspecify.annotations.NullMarked;
