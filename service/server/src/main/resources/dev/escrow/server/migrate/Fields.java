package dev.escrow.exporter;

import java.lang.reflect.Field;

/** Reads the previous release's private fields. That release is fixed, so their names are too. */
public final class Fields {
  private Fields() {}

  /** Follows the named fields from the object, one after another. */
  @SuppressWarnings("unchecked")
  public static <T> T get(Object object, String... names) {
    try {
      Object value = object;
      for (String name : names) {
        Field field = value.getClass().getDeclaredField(name);
        field.setAccessible(true);
        value = field.get(value);
      }
      return (T) value;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this is not the release that the exporter was made for", e);
    }
  }
}
