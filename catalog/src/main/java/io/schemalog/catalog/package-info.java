/** The immutable schema model: types, table definitions, catalogs and schema changes. */
@NullMarked
package io.schemalog.catalog;

import org.jspecify.annotations.NullMarked;
