/** Binary log events to log records. */
@NullMarked
package io.schemalog.binlog.translate;

import org.jspecify.annotations.NullMarked;
