/**
 * The server side of the MySQL protocol: handshake, commands and result sets. It knows no SQL; a
 * {@link io.schemalog.mysql.server.SessionHandler} executes the statements.
 */
@NullMarked
package io.schemalog.mysql.server;

import org.jspecify.annotations.NullMarked;
