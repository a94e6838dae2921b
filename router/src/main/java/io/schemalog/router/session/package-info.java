/**
 * A client's session: its target, variables and transaction, and the statements that the router
 * answers itself.
 */
@NullMarked
package io.schemalog.router.session;

import org.jspecify.annotations.NullMarked;
