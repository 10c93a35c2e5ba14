//! A flush is kept in the table, and not only in the log.

use huddle_wire::CellId;
use huddle_wire::flush::FlushId;

use super::Pairs;
use crate::{Command, FlushCommand, State};

#[test]
fn a_mark_outlasts_a_restart_from_the_table() {
    let (mut table, id) = (Pairs::default(), FlushId(7));
    let entries = [
        FlushCommand::Hold { id, database: None, decider: CellId(0) },
        FlushCommand::Mark { id, held_at: 1 },
    ];
    for (index, command) in (1..).zip(entries) {
        let mut state = State::load(CellId(0), &table);
        state.apply(&mut table, index, Command::Flush(command), &mut Vec::new());
    }
    assert!(State::load(CellId(0), &table).flushes.doom_write(b"tea", 1));
}
