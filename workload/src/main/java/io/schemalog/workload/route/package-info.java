/** Where a load sends its statements: to routers, or for comparison to MySQL or another proxy. */
@NullMarked
package io.schemalog.workload.route;

import org.jspecify.annotations.NullMarked;
