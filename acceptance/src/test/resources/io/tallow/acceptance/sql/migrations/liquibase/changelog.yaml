databaseChangeLog:
  - includeAll: {path: steps, relativeToChangelogFile: true}
