/**
 * Decides from the routers' statistics whether a rollout hurts the application. No I/O, threads or
 * clock; see journal/automatic-pause.md.
 */
@NullMarked
package io.schemalog.rollout.harm;

import org.jspecify.annotations.NullMarked;
