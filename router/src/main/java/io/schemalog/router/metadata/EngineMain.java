package io.schemalog.router.metadata;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlException;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;

/** The other side of an {@link EngineProcess}: {@code EngineMain ROUTER_PID MAX_RESULT_BYTES}. */
final class EngineMain {
  private EngineMain() {}

  static void main(String[] arguments) throws IOException {
    // A query that is still being planned would never read the end of the input.
    var _ =
        ProcessHandle.of(Long.parseLong(arguments[0]))
            .orElseThrow()
            .onExit()
            .thenRun(() -> Runtime.getRuntime().halt(0));
    TableMirror tables = new TableMirror();
    MetadataEngine engine = new MetadataEngine(tables, Long.parseLong(arguments[1]));
    DataInputStream input = new DataInputStream(System.in);
    DataOutputStream output = new DataOutputStream(System.out);
    EngineProcess.writeFrame(new ByteWriter(), output);
    try {
      while (true) {
        ByteReader request = EngineProcess.readFrame(input);
        EngineProcess.writeFrame(executeRequest(request, tables, engine), output);
      }
    } catch (EOFException _) {
      // The router has ended.
    }
  }

  private static ByteWriter executeRequest(
      ByteReader request, TableMirror tables, MetadataEngine engine) {
    tables.readUpdate(request);
    String sql = request.readString();
    List<Argument> arguments = request.readList(Argument::decode);
    Collation collation = new Collation(request.readString());
    ByteWriter response = new ByteWriter();
    try {
      MetadataResult result =
          engine.execute(
              new QueryTranslator(sql, tables.getDatabaseName(), arguments, collation)
                  .translate(new NodeReader(sql).readQuery()));
      response.writeBoolean(true);
      result.encode(response);
    } catch (SqlException e) {
      response.writeBoolean(false);
      e.encode(response);
    }
    return response;
  }
}
