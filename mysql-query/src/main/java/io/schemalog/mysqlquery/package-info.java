/** Runs routers' statements on the MySQL servers of one shard, under the guard. */
@NullMarked
package io.schemalog.mysqlquery;

import org.jspecify.annotations.NullMarked;
