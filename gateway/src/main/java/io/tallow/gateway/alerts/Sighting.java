package io.tallow.gateway.alerts;

import java.util.Map;

/**
 * A run that found some alarms' rows, with what is needed to ask its question again.
 *
 * @param now its {@code now()}
 * @param tables the names of the tables that it read, by their ids, as far as they are known
 */
record Sighting(long now, Map<Long, String> tables) {}
