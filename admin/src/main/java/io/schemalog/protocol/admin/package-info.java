/** The clients and messages with which commands administer a cluster and its rollouts. */
@NullMarked
package io.schemalog.protocol.admin;

import org.jspecify.annotations.NullMarked;
