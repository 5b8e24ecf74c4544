#pragma once
#include "image.h"

/** Turns this process into the saved one. It returns only if it fails, and then sets errno. */
void restore(int file, const struct header *image, const struct start *start);
