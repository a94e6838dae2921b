/** Changes a MySQL table through a shadow table, while its writes continue. */
@NullMarked
package io.schemalog.binlog.copy;

import org.jspecify.annotations.NullMarked;
