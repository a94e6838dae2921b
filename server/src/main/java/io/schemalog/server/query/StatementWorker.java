package io.schemalog.server.query;

import io.schemalog.server.execution.PlanExecutor;
import java.util.concurrent.Executor;

/**
 * Where statements run that are too slow for the event loop. They take turns, a step at a time.
 *
 * @param thread a single thread, so that only one more row's intermediate values exist at a time
 * @param executor confined to that thread
 */
record StatementWorker(Executor thread, PlanExecutor executor) {}
