/** The statements that a router executes itself, and what the sessions of both backends share. */
@NullMarked
package io.schemalog.router.session.local;

import org.jspecify.annotations.NullMarked;
