package io.schemalog.workload.load;

import io.schemalog.client.MysqlEndpoint;
import io.schemalog.workload.dataset.Dataset;
import io.schemalog.workload.result.Violations;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * What the threads of one generator share.
 *
 * @param committedRevisions for each row index, a revision that is known to be committed
 */
record LoadContext(
    List<MysqlEndpoint> routers,
    Dataset dataset,
    LoadSettings settings,
    AtomicIntegerArray committedRevisions,
    Violations violations,
    SellerNames sellerNames) {}
