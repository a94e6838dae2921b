/** Where the user keeps the rows of each table of a MySQL fleet. */
@NullMarked
package io.schemalog.catalog.placement;

import org.jspecify.annotations.NullMarked;
