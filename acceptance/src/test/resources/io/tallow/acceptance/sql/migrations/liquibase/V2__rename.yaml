databaseChangeLog:
  - changeSet:
      id: 2
      author: tenant
      preConditions:
        - columnExists: {tableName: assets, columnName: rated}
      changes:
        - renameColumn: {tableName: assets, oldColumnName: rated, newColumnName: rated_kw}
        - addColumn: {tableName: assets, columns: [column: {name: rated_mw, type: "numeric(5, 2)"}]}
        - update: {tableName: assets, columns: [column: {name: rated_mw, valueComputed: rated_kw / 1000.0}]}
        - addNotNullConstraint: {tableName: assets, columnName: rated_mw}
        - sql: {sql: "CREATE TABLE clean (LIKE readings INCLUDING ALL, quality SMALLINT NOT NULL DEFAULT 192)"}
        - sql: {sql: "INSERT INTO clean (time, turbine, n) SELECT time, turbine, n FROM readings"}
        - renameTable: {oldTableName: readings, newTableName: readings_old}
        - renameTable: {oldTableName: clean, newTableName: readings}
