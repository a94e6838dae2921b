/** The cluster directory: the cluster file, settings and credentials. */
@NullMarked
package io.schemalog.protocol.cluster;

import org.jspecify.annotations.NullMarked;
