/** Checks of the query engine as a whole: against real MySQL, and while shards differ. */
package io.schemalog.acceptance.query;
