/** Moves rollouts forward, pauses them, and takes over those of a failed router. */
@NullMarked
package io.schemalog.rollout.driver;

import org.jspecify.annotations.NullMarked;
