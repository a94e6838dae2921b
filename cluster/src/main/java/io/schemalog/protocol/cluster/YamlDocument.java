package io.schemalog.protocol.cluster;

import java.io.ByteArrayInputStream;
import java.nio.charset.CharacterCodingException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;

/**
 * Walks the nodes of a YAML file. An {@link IllegalArgumentException} from an action becomes a
 * {@link ClusterConfigException} with the file's name and the line.
 */
record YamlDocument(String fileName) {
  <T> T parse(byte[] content, Function<Node, T> rootParser) {
    try {
      return rootParser.apply(
          new Compose(LoadSettings.builder().build())
              .composeInputStream(new ByteArrayInputStream(content))
              .orElseThrow(() -> new IllegalArgumentException("the file is empty")));
    } catch (MarkedYamlEngineException e) {
      throw createError(e.getProblemMark(), e.getProblem());
    } catch (YamlEngineException | IllegalArgumentException e) {
      String problem =
          e.getCause() instanceof CharacterCodingException
              ? "the file is not valid UTF-8; save it as UTF-8"
              : e.getMessage();
      throw new ClusterConfigException(fileName + ": " + problem, e);
    }
  }

  void forEachEntry(Node node, BiConsumer<String, Node> action) {
    if (node instanceof ScalarNode scalar && scalar.getValue().isEmpty()) {
      return;
    }
    if (!(node instanceof MappingNode mapping)) {
      throw createError(node.getStartMark(), "expected entries of the form 'key: value'");
    }
    Set<String> keys = new HashSet<>();
    for (NodeTuple entry : mapping.getValue()) {
      try {
        String key = getText(entry.getKeyNode());
        if (!keys.add(key)) {
          throw new IllegalArgumentException("'" + key + "' appears twice");
        }
        action.accept(key, entry.getValueNode());
      } catch (IllegalArgumentException e) {
        throw createError(entry.getKeyNode().getStartMark(), String.valueOf(e.getMessage()));
      }
    }
  }

  static String getText(Node node) {
    if (node instanceof ScalarNode scalar) {
      return scalar.getValue();
    }
    throw new IllegalArgumentException("expected a single value, found a list or a mapping");
  }

  /** Returns the value of {@code key}, a decimal integer from {@code min} to {@code max}. */
  static int getInteger(Node node, String key, int min, int max) {
    String text = getText(node);
    if (!text.matches("0|[1-9]\\d{0,8}")
        || Integer.parseInt(text) < min
        || Integer.parseInt(text) > max) {
      throw new IllegalArgumentException(
          "%s is '%s'; expected an integer from %d to %d".formatted(key, text, min, max));
    }
    return Integer.parseInt(text);
  }

  static String quote(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  void forEachItem(Node node, Consumer<Node> action) {
    if (!(node instanceof SequenceNode sequence)) {
      throw createError(node.getStartMark(), "expected a list");
    }
    for (Node item : sequence.getValue()) {
      try {
        action.accept(item);
      } catch (IllegalArgumentException e) {
        throw createError(item.getStartMark(), String.valueOf(e.getMessage()));
      }
    }
  }

  private ClusterConfigException createError(Optional<Mark> mark, String problem) {
    return new ClusterConfigException(
        fileName
            + mark.map(start -> ", line " + (start.getLine() + 1)).orElse("")
            + ": "
            + problem);
  }
}
