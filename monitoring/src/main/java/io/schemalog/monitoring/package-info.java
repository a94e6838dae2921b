/** Prometheus metrics and health checks, served over HTTP by every node. */
@NullMarked
package io.schemalog.monitoring;

import org.jspecify.annotations.NullMarked;
