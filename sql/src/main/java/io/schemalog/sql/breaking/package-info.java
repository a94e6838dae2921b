/** Finds the schema changes that can break a running application. */
@NullMarked
package io.schemalog.sql.breaking;

import org.jspecify.annotations.NullMarked;
