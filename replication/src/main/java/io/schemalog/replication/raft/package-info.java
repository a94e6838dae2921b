/** Raft for three members, with recovery rules for old disks. Has no I/O, threads or clock. */
@NullMarked
package io.schemalog.replication.raft;

import org.jspecify.annotations.NullMarked;
