# 237. `simulate` silently misreads lists in braces

**Fixed.** A model testing 0.6 found it.

**How it showed.** PostgreSQL exports a list as `{a,b}`. That was read as the keys `{a` and `b}`, so the same key had three names.

**Cause.** Braces weren't among the marks between a list's keys, since a key's `{tag}` has them.

**Fix.** They are marks if one pair of them encloses the whole column. There and in brackets, a key in double quotes now stays whole, and in braces a bare `NULL` is no key (`listed` in `tools/workload/src/input/table.rs`).

**Test.** `lists_are_read_as_postgresql_exports_them`, in `tools/workload/tests/inputs.rs`.

**Cost.** A list whose only key is nothing but a tag, such as `{a}`, is read as `a`.
