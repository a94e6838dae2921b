package io.schemalog.workload.tracker;

/** The designs that the notification benchmark compares. */
public enum NotificationDesign {
  /** The product's default. */
  ONE_SERVER,

  /** The product with {@code SubscriptionMode.ALL_SERVERS}. */
  ALL_SERVERS,

  /**
   * Each change makes the primary send every table's definition to every router. Not in the
   * product.
   */
  RESEND_EVERYTHING
}
