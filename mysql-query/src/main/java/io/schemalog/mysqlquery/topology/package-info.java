/** Which MySQL server may run a statement, and the replicas' confirmations of that. */
@NullMarked
package io.schemalog.mysqlquery.topology;

import org.jspecify.annotations.NullMarked;
