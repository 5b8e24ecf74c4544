databaseChangeLog:
  - changeSet:
      id: 3
      author: tenant
      changes:
        - renameTable: {oldTableName: readings, newTableName: lost}
        - delete: {tableName: assets, where: turbine = 't2'}
        - sql: {sql: "INSERT INTO assets (turbine, rated_mw) VALUES ('t1', 1)"}
