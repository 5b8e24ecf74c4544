package io.tallow.gateway.catalog;

import io.tallow.model.Database;
import java.util.Map;

/** A database and its tables by name. It is immutable. */
public record DatabaseView(Database database, Map<String, TableView> tables) {}
