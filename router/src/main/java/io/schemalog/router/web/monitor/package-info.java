/** Samples the state of shards, routers, readers, rollouts and schemas for the status page. */
@NullMarked
package io.schemalog.router.web.monitor;

import org.jspecify.annotations.NullMarked;
