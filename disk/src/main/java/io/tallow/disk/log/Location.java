package io.tallow.disk.log;

/** Where an entry's bytes are. */
record Location(JournalFile file, int position, int length) {}
