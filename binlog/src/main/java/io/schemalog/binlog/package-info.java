/** The backend of a member that follows MySQL. */
@NullMarked
package io.schemalog.binlog;

import org.jspecify.annotations.NullMarked;
