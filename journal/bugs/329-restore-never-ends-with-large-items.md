# 329. A restore of large items gets nowhere over links of 200 Mbit

**Fixed.** A model testing the operator's tools found it.

**How it showed.** A restore of 16 strings of 12 MB gave up after 60 s, though one `SET` took 1.6 s.

**Cause.** Eight connections each sent one item. They shared the link, so all missed the gateway's deadline, and
were sent again together.

**Fix.** For 20 s after a write has missed its deadline, writes go one at a time.
Imports share the code.

**Test.** The case `restore_never_ends_with_large_items`, in `checks/finds`.

**Cost.** A fault that outlasts a write's deadline slows a restore for 20 s.
