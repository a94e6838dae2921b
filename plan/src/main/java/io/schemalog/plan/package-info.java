/**
 * Query plans as routers send them to servers, their parameters, and the meaning of their
 * expressions, which both sides evaluate by the rules of MySQL 8.4 in strict mode. No I/O.
 */
@NullMarked
package io.schemalog.plan;

import org.jspecify.annotations.NullMarked;
