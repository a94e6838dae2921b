/** Packet framing, primitive encodings and constants that MySQL clients and servers share. */
@NullMarked
package io.schemalog.mysql.wire;

import org.jspecify.annotations.NullMarked;
