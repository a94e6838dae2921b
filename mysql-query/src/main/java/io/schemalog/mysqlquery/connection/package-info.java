/** Pipelined connections to MySQL on an event loop, whose replies are not decoded. */
@NullMarked
package io.schemalog.mysqlquery.connection;

import org.jspecify.annotations.NullMarked;
