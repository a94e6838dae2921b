/** The commands that create, start, stop and repair a cluster. */
@NullMarked
package io.schemalog.cli.cluster;

import org.jspecify.annotations.NullMarked;
