/** The files of one member: log segments, the checkpoint and the member file. */
@NullMarked
package io.schemalog.replication.storage;

import org.jspecify.annotations.NullMarked;
