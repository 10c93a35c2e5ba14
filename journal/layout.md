# The layout of 0.8

**Problem.** The crates grew from 80,000 lines in 0.5 to 121,600 in 0.7. `cell` had 40 top-level modules, `router` 24 and `wire` about 50, so a new line had no obvious place. Nothing marked where determinism ends, which a rolling upgrade must know.

**Decision.** One commit moved files by a script, and changed no type or name. The replicated state became the crate `state`, which imports nothing from `cell`. `cell` and `router` each have 11 top-level modules. `wire` re-exports its old paths, so no caller changed. [The architecture](../ARCHITECTURE.md#the-crates) has the folders.

**What it cost.**

- `tidy` looks for circles among top-level modules, and folders make those coarser. No circle of files is new, but four circles of folders are now listed as known. The one in `wire` has nearly every folder, so the check says little there.
- `state` exports what was visible within `cell`, and 244 of those items have no documentation. The lint is off in that crate.

## What was deleted

| what | result |
|---|---|
| Answering an earlier program in its own format | An old gateway now logs the two ranges of formats, and no advice. A new program still says what to do. |
| The package's step for 0.4 | The server closes its folder when it starts. |
| The router's own token bucket | It uses the common one, with a refund for each reply. Time now pays evenly, and not in steps of 0.2 s. |
| Three parsers of settings | They share the word `auto` and the storing as text. It saved no lines, since their grammars differ and one is stored as a number. |
| Errors that `wire` and `commands` both spelled out | The text stands once. Both enums stay, because both are stored. |

The auction keeps its own count of tokens. Its rate changes with the budget, it is given spans and not instants, and it sells fractions of its content, so the common bucket would have needed three options for one caller.

## The limit on words

The invariants and the code's words came from the journal, which has no limit, into the architecture, and added 870 words to pages that were at their limit of 22,000. Every change then cut true sentences from some user's page to pay for its own. So the two pages on the code now have their own limit, of 3,700. The users' pages keep the 19,300 that they had.
