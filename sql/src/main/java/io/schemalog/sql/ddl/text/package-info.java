/** MySQL's own {@code SHOW CREATE TABLE}, parsed, compared and copied into statements. */
@NullMarked
package io.schemalog.sql.ddl.text;

import org.jspecify.annotations.NullMarked;
