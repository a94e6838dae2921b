/** The interface between a member and the database whose changes it logs. */
@NullMarked
package io.schemalog.agent.backend;

import org.jspecify.annotations.NullMarked;
