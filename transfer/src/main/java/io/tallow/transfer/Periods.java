package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import io.tallow.transfer.CsvFile.Line;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * A column that numbers the periods of each day from 1, as electricity markets do. Periods count
 * elapsed time, so a day on which the clocks change has more or fewer of them.
 */
record Periods(int position, Duration length, ZoneId zone) {
  static @Nullable Periods of(CsvHeader header, CsvOptions options) throws TransferException {
    String option = options.period;
    if (option == null) {
      return null;
    }
    if (!option.matches(".+=[1-9]\\d{0,2}") || header.time().isNone()) {
      throw new TransferException(
          "--period needs a column of dates, and takes a column and its minutes, such as Period=30");
    }
    int equals = option.lastIndexOf('=');
    return new Periods(
        CsvHeader.position(header.names(), option.substring(0, equals), "--period"),
        Duration.ofMinutes(Long.parseLong(option.substring(equals + 1))),
        options.zoneOrUtc());
  }

  /** When the line's period starts. */
  Instant start(Instant midnight, Line line) throws TransferException {
    LocalDate day = LocalDate.ofInstant(midnight, zone);
    if (!day.atStartOfDay(zone).toInstant().equals(midnight)) {
      throw new TransferException(
          "line %d: --period needs dates without a clock".formatted(line.number()));
    }
    String cell = line.cell(position);
    int number = cell.matches("\\d{1,4}") ? Integer.parseInt(cell) : 0;
    Instant start = midnight.plus(length.multipliedBy(number - 1L));
    if (number == 0 || !start.isBefore(day.plusDays(1).atStartOfDay(zone).toInstant())) {
      throw new TransferException(
          "line %d: %s in zone %s has no period %s; they count from 1"
              .formatted(line.number(), day, zone, quote(cell)));
    }
    return start;
  }
}
