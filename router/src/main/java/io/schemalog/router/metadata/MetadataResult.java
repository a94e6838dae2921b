package io.schemalog.router.metadata;

import io.schemalog.mysql.server.ResultField;
import java.util.List;

/**
 * The answer to a {@link MetadataQuery}.
 *
 * @param rows each row encoded by {@code RowCodec}, after its length
 */
@SuppressWarnings("ArrayRecordComponent")
public record MetadataResult(List<ResultField> fields, int rowCount, byte[] rows) {}
