/** Requests and responses with correlation ids, for the services that are not on a hot path. */
@NullMarked
package io.schemalog.protocol.rpc;

import org.jspecify.annotations.NullMarked;
