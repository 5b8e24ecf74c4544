// A start's note is a file with one line, which says how that start went. Everything here may be
// called from a signal handler.
#pragma once
#include "image.h"

#define NOTE_STARTING "starting from an image"
#define NOTE_WARM "started from an image"
#define NOTE_COLD "started without an image: "
#define REASON_CRASH "a process from that image crashed; make the image again"

/** A process must start on a full disk too, so this ignores failures. */
void write_note(const char *note, const char *text, const char *more);

/** Says why, in the note and on the standard error, and becomes an ordinary JVM. */
_Noreturn void fall_back(const struct start *start, const char *reason);
