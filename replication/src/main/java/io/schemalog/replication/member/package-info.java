/** One member: joins Raft, the files and a state machine, and repairs the files from its peers. */
@NullMarked
package io.schemalog.replication.member;

import org.jspecify.annotations.NullMarked;
