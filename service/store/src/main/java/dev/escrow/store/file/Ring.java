package dev.escrow.store.file;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** A queue that can also be read by position, which the JDK's deques cannot. */
public final class Ring<T> extends AbstractList<T> implements RandomAccess {
  private @Nullable Object[] slots = new Object[4];
  private int head;
  private int size;

  @Override
  public int size() {
    return size;
  }

  @Override
  @SuppressWarnings("unchecked")
  public T get(int index) {
    return (T) Objects.requireNonNull(slots[slotOf(Objects.checkIndex(index, size))]);
  }

  @Override
  public boolean add(T item) {
    if (size == slots.length) {
      slots = toArray(new Object[2 * size]);
      head = 0;
    }
    slots[slotOf(size++)] = item;
    return true;
  }

  @Override
  public T removeFirst() {
    T first = get(0);
    slots[head] = null;
    head = slotOf(1);
    size--;
    return first;
  }

  /** The items as they are now. It copies them in bulk, since there may be a million. */
  @SuppressWarnings("unchecked")
  public List<T> copy() {
    Object[] items = Arrays.copyOfRange(slots, head, head + size);
    int beforeEnd = Math.min(size, slots.length - head);
    System.arraycopy(slots, 0, items, beforeEnd, size - beforeEnd);
    return (List<T>) Arrays.asList(items);
  }

  private int slotOf(int index) {
    return (head + index) & (slots.length - 1);
  }
}
