package io.schemalog.protocol.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.protocol.stream.StreamMessage.Batch;
import io.schemalog.protocol.stream.StreamMessage.Credit;
import io.schemalog.protocol.stream.StreamMessage.FetchDefinitions;
import io.schemalog.protocol.stream.StreamMessage.Foreign;
import io.schemalog.protocol.stream.StreamMessage.Locate;
import io.schemalog.protocol.stream.StreamMessage.Located;
import io.schemalog.protocol.stream.StreamMessage.Origin;
import io.schemalog.protocol.stream.StreamMessage.Pruned;
import io.schemalog.protocol.stream.StreamMessage.Subscribe;
import io.schemalog.protocol.stream.StreamMessage.Subscribed;
import io.schemalog.protocol.stream.StreamMessage.Unavailable;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;

class StreamMessageTest {
  private static final LogPosition POSITION = new LogPosition(1, 2, 3);
  private static final LogMark MARK = new LogMark(POSITION, -7);
  private static final Fingerprint FINGERPRINT = new Fingerprint(4, 5);

  @Property(tries = 5000)
  void damagedMessagesDecodeOrAreReportedAsMalformed(@ForAll long seed) {
    ByteWriter records = new ByteWriter();
    RowBatch rows = RowBatch.of("sale", 1, List.of(new RowImages(new byte[3], new byte[4])));
    StreamRecord.CODEC.encode(
        new StreamRecord.Rows(
            POSITION, 6, List.of(new StreamRecord.TableRows(FINGERPRINT, 0, rows))),
        records);
    StreamRecord.CODEC.encode(
        new StreamRecord.Ddl(
            POSITION,
            6,
            "c",
            "DROP",
            "r",
            List.of(
                new StreamRecord.TableEffect(
                    "sale", FINGERPRINT, null, null, List.of(new FillValue(2, "EUR"))))),
        records);
    List<StreamMessage> messages =
        List.of(
            new Locate(7L),
            new Located(POSITION, MARK),
            new Subscribe("billing", Origin.SNAPSHOT, MARK, TableFilter.ALL, -1, true, false),
            new Subscribed(MARK, List.of("c")),
            new Batch(2, MARK, records.toByteArray()),
            new StreamMessage.CompressedBatch(2, MARK, 7, new byte[3]),
            new StreamMessage.ReadClock(),
            new StreamMessage.AwaitEnd(),
            new StreamMessage.EndRefused("reason"),
            new StreamMessage.EndIncomplete("reason"),
            new StreamMessage.Clock(10),
            new Credit(8, 9, 10),
            new FetchDefinitions(List.of(FINGERPRINT)),
            new Pruned(POSITION),
            new Foreign("term"),
            new Unavailable("lag", false));
    Random random = new Random(seed);
    StreamMessage message = messages.get(random.nextInt(messages.size()));
    byte[] bytes = StreamMessage.CODEC.toBytes(message);
    assertThat(StreamMessage.CODEC.fromBytes(bytes)).usingRecursiveComparison().isEqualTo(message);

    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    try {
      if (StreamMessage.CODEC.fromBytes(bytes) instanceof Batch batch) {
        assertThat(StreamRecord.decodeAll(batch.records())).hasSizeLessThan(bytes.length);
      }
    } catch (MalformedDataException e) {
      assertThat(e.getMessage()).isNotBlank();
    }
  }

  @Property(tries = 5000)
  void globsMatchAsTheEquivalentRegularExpression(
      @ForAll @Chars({'a', 'B', '*', '?'}) @StringLength(min = 1, max = 6) String glob,
      @ForAll @Chars({'a', 'b', 'B', '*'}) @StringLength(max = 6) String name) {
    assertThat(new TableFilter(List.of(glob)).matches(name))
        .isEqualTo(name.matches(glob.replace('?', '.').replace("*", ".*")));
  }
}
