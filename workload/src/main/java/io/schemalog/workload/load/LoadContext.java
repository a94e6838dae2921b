package io.schemalog.workload.load;

import io.schemalog.workload.dataset.Dataset;
import io.schemalog.workload.result.Violations;
import io.schemalog.workload.route.LoadTarget;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * What the threads of one generator share.
 *
 * @param committedRevisions for each row index, a revision that is known to be committed
 * @param slowShard see {@link LoadGenerator#setSlowShard}
 */
record LoadContext(
    LoadTarget target,
    Dataset dataset,
    LoadSettings settings,
    AtomicIntegerArray committedRevisions,
    Violations violations,
    SellerNames sellerNames,
    AtomicInteger slowShard) {}
