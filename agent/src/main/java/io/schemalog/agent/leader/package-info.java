/** What a member's services share, and what it holds only while it is the leader. */
@NullMarked
package io.schemalog.agent.leader;

import org.jspecify.annotations.NullMarked;
