# A table named in three parts had no rights

**Found by** a model-run test of the latest fixes. `has_table_privilege` gave null for `database.public.table`.

**Cause.** It looks names up as `regclass` does, which knew one or two parts. **Fix.** It knows three. **Test.** `AccessTest.aTenantIsToldOfNoRightsToAnothersDatabase`.

**Still open.** A constant name of a missing table gives 42P01 even in a branch of `CASE` that never runs, since it is looked up while binding.
The binder cannot put an error off, and null in its place would hide the error where PostgreSQL gives it.
`CatalogQueriesTest.aGuardKeepsAMissingTableFromAPrivilegeCheck` is expected to fail.
