/** What a router and the executor of its statements on MySQL exchange in a request's payload. */
@NullMarked
package io.schemalog.mysql.query;

import org.jspecify.annotations.NullMarked;
