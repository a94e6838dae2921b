/** The messages with which a backup copies a server's checkpoint and log. */
@NullMarked
package io.schemalog.protocol.backup;

import org.jspecify.annotations.NullMarked;
