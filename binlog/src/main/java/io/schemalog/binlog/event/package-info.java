/** The byte layouts of binary log events. No I/O. */
@NullMarked
package io.schemalog.binlog.event;

import org.jspecify.annotations.NullMarked;
