databaseChangeLog:
  - changeSet:
      id: 1
      author: tenant
      changes:
        - createTable:
            tableName: readings
            columns:
              - column: {name: turbine, type: varchar(8), constraints: {primaryKey: true}}
              - column: {name: time, type: timestamptz, constraints: {primaryKey: true}}
              - column: {name: n, type: bigint, constraints: {nullable: false}}
        - createTable:
            tableName: assets
            columns:
              - column: {name: id, type: int, autoIncrement: true, constraints: {primaryKey: true}}
              - column: {name: turbine, type: text, constraints: {nullable: false, unique: true}}
              - column: {name: rated, type: int, defaultValueNumeric: 2050, remarks: kW}
        - insert: {tableName: assets, columns: [column: {name: turbine, value: t1}]}
        - insert: {tableName: assets, columns: [column: {name: turbine, value: t2}]}
