# 272. `SWAPDB` makes an import miss keys, and mix databases

**Fixed.** A model testing the data tools found it.

**How it showed.** One swap during the scan left about 110,000 of 800,000 keys out, with exit code 0.

**Cause.** The scan carried its cursor on in another table. Only `--follow` counted swaps.

**Fix.** `import`, `verify` and `export` run under one guard, which counts swaps by `INFO`. For a user without that
right it watches some keys of each database, and fails if one turns up in another.

**Test.** `test_a_swap_fails_an_import_whatever_its_rights`, in `.ci/stock/test_doubtful_copies.py`.

**Cost.** One more connection to each node, with four questions a second. `CONFIG RESETSTAT` fails a run too.
