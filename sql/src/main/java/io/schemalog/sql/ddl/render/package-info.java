/** Renders table definitions, and the differences between them, as MySQL text. */
@NullMarked
package io.schemalog.sql.ddl.render;

import org.jspecify.annotations.NullMarked;
