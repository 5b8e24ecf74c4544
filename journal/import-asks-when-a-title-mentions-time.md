# The import asks when a title mentions time

A title such as `Heure locale` did not stop an import, so local times were stored as UTC. Titles were searched for English
sentences about clocks and shifts, and each new phrasing needed a new pattern.

| Option | Result |
|---|---|
| More patterns | Not tried: each earlier addition had left the next phrasing open. |
| Any title needs `--zone` | Closes the whole kind. Not built, since it refuses `Mast export` above plain times, while the same file without its title would still be taken as UTC. |
| Any title that mentions time needs `--zone`, unless all its words are harmless | Chosen. It replaces the patterns for clauses, clocks, shifts and whose time it is. Ten of the tests' files that were accepted now ask for the option. |

A title with no known word for time still passes. The summary now says that UTC was assumed.

The same change replaced the patterns that told a date in a title from numeric column names. If the line under the names could
be the names itself, the import asks for `--header`. Nine files that were accepted now ask.
