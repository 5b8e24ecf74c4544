// The facts that a JVM takes in as it starts, and that must therefore be the same for an image.
#pragma once
#include "image.h"

/** The variables that a JVM reads as it starts. The last is NULL. */
extern const char *const START_VARIABLES[];

/** Gives a hash of each fact. */
void find_facts(const struct start *start, uint64_t facts[FACTS]);

/** Gives NULL if the image is whole and fits, and otherwise the reason. It reads the header. */
const char *check_image(int file, const struct start *start, struct header *image);
