# 598. `simulate` guesses among columns, lists and quotes, and gives the opposite verdict

**Fixed in part.** A model that followed the manual as a user found it.

**How it showed.** For `item_id,order_id,product_id` it took the row's number for the key, and said "no" for "yes". A column of quoted names with spaces was read as a trace of their words.

**Cause.** Of several known names the first in a list won. A list was split at every kind of mark at once, and a trace at every space.

**Fix.** Each kind of second reading now ends in a refusal that names its option.

| what could be read in two ways | the rule |
|---|---|
| two columns of queries, or of keys | They must group all rows of the file alike. A customer or a session may be coarser than an order. |
| a column with an unknown name | One in unbroken runs competes for the query, if it is named like an id or the chosen ids recur all over. One that recurs as keys do competes for the key, if the chosen one doesn't. |
| keys that are numbers | They are refused if they are each row's place in its query, or are all new and rise or fall through the table. We first knew only steps of one, and a model that tested the fix gave ids with gaps. |
| a column of lists beside keys or other lists, or beside a query's id that repeats | It is refused. |
| no query has two keys | It is refused if another column or a split could change that. |
| a list | One character separates all of a file's lists, or `--list-separator` must name it. Both kinds of quote keep a key together. Nested lists are refused. |
| a trace | A word that leaves a quote or a bracket open, tabs beside spaces, and numbered lines are refused. |
| rows of keys | A first field that is new in every row, or is the row's only number, may be an id, and is refused. |

Refusing every header with two known names lost, because most exports of orders have a customer too. Choosing the reading with the most likely figures lost, because that is a guess.

**Test.** `tools/workload/tests/ambiguous.rs`. Two of its tests are expected to fail, for what is left.

**Cost.** Some files that were read rightly by luck need an option. Competing columns take memory for their distinct values.

**What is left.** A table of two columns without known names is still read as queries and keys if it is sorted by the first, unless that looks like keys. An amount that is joined to a key, as in `tea:2`, is taken for a part of it. Keys such as `user:2` look the same, and no option could settle that yet.
