//! Whatever its words, no command that a cell runs does much more work than its entry allows.

use std::cell::Cell;
use std::collections::BTreeSet;

use bytes::Bytes;
use huddle_commands::dump::stored_of;
use huddle_commands::trees::split;
use huddle_commands::{Command, Keys, Reply, rows};
use huddle_fuzz::{Metered, largest_allocation};
use huddle_wire::item::{Contents, Item, Score};

#[global_allocator]
static ALLOCATOR: Metered = Metered;

const ALLOWED_BYTES: usize = 64 << 10;
/// What follows a command's name. `N` is each of several numbers.
const FORMS: &str = "k|k N|k N N|k 0 N|k N -1|k N 1|k - +|k [1 [2|k + -|k N 0|k 0 COUNT N|k N WITHVALUES|\
    k N WITHSCORES|k BEFORE N 1|k 1 RANK N|k SET u8 N 1|k GET u8 N|k -inf inf LIMIT N N|USAGE k";
const NUMBERS: [&str; 7] = ["1", "900", "-900", "20000", "99999", "-400000", "16000000"];

#[test]
fn every_row_keeps_to_its_allowance() {
    let names = || (0..100_000).map(|it: u32| Bytes::from(it.to_string()));
    let items = [
        Contents::String("1".into()),
        Contents::Set(vec!["1".into()]),
        Contents::List(names().collect()),
        Contents::Set(names().collect()),
        Contents::Hash(names().zip(names()).collect()),
        Contents::SortedSet(
            names().zip((0..).map(|it: u32| Score::new(it.into()).unwrap())).collect(),
        ),
    ];
    let mut items = Vec::from(items.map(|contents| {
        let stored = stored_of(&Item { contents, expires_at: None });
        let (head, pages) = split(&stored).map_or((stored, Vec::new()), |it| (it.head, it.pages));
        (
            Some(Bytes::from(head)),
            Vec::from_iter(pages.into_iter().map(|it| Bytes::from(it.1.unwrap()))),
        )
    }));
    items.push((None, Vec::new()));
    let lines = BTreeSet::from_iter(
        FORMS.split('|').flat_map(|form| NUMBERS.map(|it| form.replace(" N", &format!(" {it}")))),
    );
    for row in rows().filter(|row| row.number().is_some()) {
        let mut has_run = false;
        for (line, (head, pages)) in
            lines.iter().flat_map(|line| items.iter().map(move |it| (line, it)))
        {
            let words = line.split(' ').map(|word| Bytes::from(word.to_owned())).collect();
            let Ok(command) = Command::new(row, Default::default(), words) else { continue };
            let (step, page_bytes) = (command.into_steps().0.remove(0), Cell::new(0));
            let mut keys = Keys::new(Default::default(), 0, usize::MAX);
            keys.allow_only(Some(ALLOWED_BYTES));
            keys.load(step.key.clone(), head.clone());
            let page = |number: u64| {
                page_bytes.update(|sum| sum + pages[number as usize - 1].len());
                Some(pages[number as usize - 1].clone())
            };
            let (changed_bytes, memory_bytes) = largest_allocation(|| {
                let reply = keys.run_on_pages(&step, &page).map(Reply::decode).ok()?;
                has_run |= !matches!(reply, Reply::Error(_));
                keys.into_changes().next()?.1.map(|it| it.len())
            });
            let most = page_bytes.get().max(memory_bytes).max(changed_bytes.unwrap_or(0));
            assert!(most <= 8 * ALLOWED_BYTES, "{} {line}: {most} bytes", row.name);
        }
        assert!(has_run, "no form suits {}", row.name);
    }
}
