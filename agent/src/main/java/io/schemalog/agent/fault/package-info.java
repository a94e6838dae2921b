/** The points at which a test can break a member. */
@NullMarked
package io.schemalog.agent.fault;

import org.jspecify.annotations.NullMarked;
