package io.tallow.coordinator.procedures;

import io.tallow.model.version.Since;
import java.util.List;

/** Some databases whose regions may read an archive in place, and the claim that keeps it (S29). */
@Since(6)
public record Attachment(String folder, String claim, List<Long> databaseIds) {}
