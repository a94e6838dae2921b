package io.schemalog.codec;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes the records of a sealed interface as a one-byte tag followed by the record's fields. */
public final class TaggedCodec<T> implements Codec<T> {
  private record Variant<V>(
      int tag, Class<V> type, BiConsumer<V, ByteWriter> encoder, Function<ByteReader, V> decoder) {
    void encode(Object value, ByteWriter writer) {
      writer.writeByte(tag);
      encoder.accept(type.cast(value), writer);
    }
  }

  private final Class<T> baseType;
  private final Map<Class<?>, Variant<?>> variantsByType;
  private final @Nullable Variant<?>[] variantsByTag = new Variant<?>[256];

  private TaggedCodec(Class<T> baseType, Map<Class<?>, Variant<?>> variantsByType) {
    this.baseType = baseType;
    this.variantsByType = new HashMap<>(variantsByType);
    for (Variant<?> variant : variantsByType.values()) {
      if (variantsByTag[variant.tag()] != null) {
        throw new IllegalArgumentException("duplicate tag " + variant.tag() + " in " + baseType);
      }
      variantsByTag[variant.tag()] = variant;
    }
  }

  public static <T> Builder<T> builder(Class<T> baseType) {
    return new Builder<>(baseType);
  }

  @Override
  public void encode(T value, ByteWriter writer) {
    Variant<?> variant = variantsByType.get(value.getClass());
    if (variant == null) {
      throw new IllegalArgumentException("no tag is registered for " + value.getClass());
    }
    variant.encode(value, writer);
  }

  @Override
  public T decode(ByteReader reader) {
    int tag = reader.readByte();
    Variant<?> variant = variantsByTag[tag];
    if (variant == null) {
      throw new MalformedDataException("unknown " + baseType.getSimpleName() + " tag " + tag);
    }
    try {
      return baseType.cast(variant.decoder().apply(reader));
    } catch (IllegalArgumentException e) {
      // Record constructors check their arguments, and here the arguments are untrusted bytes.
      throw new MalformedDataException(
          "invalid " + variant.type().getSimpleName() + ": " + e.getMessage(), e);
    }
  }

  /** Collects the variants. Tags are part of the format and are never reassigned. */
  public static final class Builder<T> {
    private final Class<T> baseType;
    private final Map<Class<?>, Variant<?>> variants = new HashMap<>();

    private Builder(Class<T> baseType) {
      this.baseType = baseType;
    }

    public <V extends T> Builder<T> add(
        int tag,
        Class<V> type,
        BiConsumer<V, ByteWriter> encoder,
        Function<ByteReader, V> decoder) {
      variants.put(type, new Variant<>(tag, type, encoder, decoder));
      return this;
    }

    public TaggedCodec<T> build() {
      return new TaggedCodec<>(baseType, variants);
    }
  }
}
