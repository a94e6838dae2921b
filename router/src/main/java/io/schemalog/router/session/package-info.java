/** Creates each client's session, and has the session of the stand-in's account. */
@NullMarked
package io.schemalog.router.session;

import org.jspecify.annotations.NullMarked;
