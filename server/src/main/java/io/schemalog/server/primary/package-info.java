/**
 * What a server holds only while it is the primary: its proposals, and the order of work on a
 * table.
 */
@NullMarked
package io.schemalog.server.primary;

import org.jspecify.annotations.NullMarked;
