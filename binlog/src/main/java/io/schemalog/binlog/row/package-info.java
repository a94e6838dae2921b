/** Row images of the binary log, checked against a definition and transcoded to the row codec. */
@NullMarked
package io.schemalog.binlog.row;

import org.jspecify.annotations.NullMarked;
