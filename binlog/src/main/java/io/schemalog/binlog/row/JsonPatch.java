package io.schemalog.binlog.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.binlog.event.EventReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Applies a partial update, which {@code binlog_row_value_options=PARTIAL_JSON} logs. */
final class JsonPatch {
  private static final int REPLACE = 0;
  private static final int INSERT = 1;
  private static final int REMOVE = 2;

  private static final Pattern PATH_STEP =
      Pattern.compile("\\.\"((?:[^\"\\\\]|\\\\.)*+)\"|\\.([^.\\[]++)|\\[(last-?)?(\\d*)]");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(?:u(\\p{XDigit}{4})|(.))");

  /** A value, whose children are read when a path enters it. {@code key} is null in an array. */
  private static final class Node {
    private final byte @Nullable [] key;
    private final int type;
    private final EventReader data;
    private @Nullable List<Node> children;

    private Node(byte @Nullable [] key, int type, EventReader data) {
      this.key = key;
      this.type = type;
      this.data = data;
    }

    private List<Node> getChildren(boolean isObject) {
      if (isObject ? !BinaryJson.isObject(type) : !BinaryJson.isArray(type)) {
        throw new MalformedDataException("a partial JSON update enters a value of type " + type);
      }
      if (children == null) {
        List<Node> read = new ArrayList<>();
        BinaryJson.forEachChild(
            type,
            data,
            (name, childType, value) ->
                read.add(
                    new Node(
                        name == null ? null : name.readRaw(name.remaining()), childType, value)));
        children = read;
      }
      return children;
    }

    private void writeText(ByteWriter output) {
      if (children == null) {
        BinaryJson.writeValue(type, data, output);
        return;
      }
      output.writeByte(BinaryJson.isObject(type) ? '{' : '[');
      for (int index = 0; index < children.size(); index++) {
        byte[] name = children.get(index).key;
        BinaryJson.writeChildPrefix(
            index == 0, name == null ? null : new EventReader(name, 0, name.length), output);
        children.get(index).writeText(output);
      }
      output.writeByte(BinaryJson.isObject(type) ? '}' : ']');
    }
  }

  private JsonPatch() {}

  /** Writes the text of the binary {@code document} after {@code operations}. */
  static void writeText(EventReader document, EventReader operations, ByteWriter output) {
    if (operations.remaining() == 0) {
      BinaryJson.writeText(document, output);
      return;
    }
    Node root = new Node(null, document.readByte(), document);
    while (operations.remaining() > 0) {
      int operation = operations.readByte();
      String path = operations.readString(operations.readPackedSize());
      EventReader value =
          operations.readSlice(operation == REMOVE ? 0 : operations.readPackedSize());
      applyOperation(root, operation, path, value);
    }
    root.writeText(output);
  }

  private static void applyOperation(Node root, int operation, String path, EventReader value) {
    Matcher step = PATH_STEP.matcher(path);
    Node parent = root;
    for (int offset = 1; step.region(offset, path.length()).lookingAt(); offset = step.end()) {
      byte[] key = readKey(step);
      List<Node> children = parent.getChildren(key != null);
      int index = key == null ? findElement(step, children.size()) : findMember(key, children);
      boolean exists =
          index >= 0 && index < children.size() && Arrays.equals(key, children.get(index).key);
      if (step.end() < path.length() && exists) {
        parent = children.get(index);
      } else if (step.end() == path.length() && (operation == INSERT || exists)) {
        if (operation != INSERT) {
          children.remove(index);
        }
        if (operation == INSERT || operation == REPLACE) {
          children.add(
              Math.clamp(index, 0, children.size()), new Node(key, value.readByte(), value));
        }
        return;
      } else {
        break;
      }
    }
    throw new MalformedDataException("the path " + path + " of a partial JSON update is absent");
  }

  private static int findElement(Matcher step, int count) {
    int number = step.group(4).isEmpty() ? 0 : Integer.parseInt(step.group(4));
    return step.group(3) == null ? number : count - 1 - number;
  }

  /** Returns the index of {@code key} or of its successor. Keys are ordered by length first. */
  private static int findMember(byte[] key, List<Node> members) {
    int index = 0;
    for (Node member : members) {
      byte[] other = member.key;
      if (other != null
          && (other.length == key.length
              ? Arrays.compareUnsigned(other, key) < 0
              : other.length < key.length)) {
        index++;
      }
    }
    return index;
  }

  private static byte @Nullable [] readKey(Matcher step) {
    if (step.group(1) == null) {
      return step.group(2) == null ? null : step.group(2).getBytes(UTF_8);
    }
    return ESCAPE
        .matcher(step.group(1))
        .replaceAll(escape ->
            Matcher.quoteReplacement(
                escape.group(1) == null
                    ? escape.group().translateEscapes()
                    : Character.toString(Integer.parseInt(escape.group(1), 16))))
        .getBytes(UTF_8);
  }
}
