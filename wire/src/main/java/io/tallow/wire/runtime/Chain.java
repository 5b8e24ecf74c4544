package io.tallow.wire.runtime;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Things that are under way, oldest first. Each leaves through the link that adding it gave, so
 * unlike a linked hash set this hashes nothing and touches only its neighbours.
 */
public final class Chain<T> {
  private final Link<T> ends = new Link<>(null);

  /** One element's place. */
  public static final class Link<T> {
    private final @Nullable T element;
    private Link<T> previous = this;
    private Link<T> next = this;

    private Link(@Nullable T element) {
      this.element = element;
    }

    /** Gives false if the element had left already. */
    public boolean remove() {
      if (equals(next)) {
        return false;
      }
      previous.next = next;
      next.previous = previous;
      previous = this;
      next = this;
      return true;
    }
  }

  public Link<T> add(T element) {
    Link<T> link = new Link<>(element);
    link.previous = ends.previous;
    link.next = ends;
    ends.previous.next = link;
    ends.previous = link;
    return link;
  }

  /** Removes the oldest element, and gives it. */
  public @Nullable T poll() {
    Link<T> oldest = ends.next;
    oldest.remove();
    return oldest.element;
  }

  public boolean isEmpty() {
    return ends.next.element == null;
  }

  public List<T> toList() {
    List<T> elements = new ArrayList<>();
    for (Link<T> link = ends.next; link.element != null; link = link.next) {
      elements.add(link.element);
    }
    return elements;
  }
}
