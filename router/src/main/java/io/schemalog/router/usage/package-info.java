/** Records which clients last used each table and column. */
@NullMarked
package io.schemalog.router.usage;

import org.jspecify.annotations.NullMarked;
