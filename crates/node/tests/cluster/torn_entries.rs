//! A server enters a generation by changing several files. It may crash between any two.

use std::panic::{AssertUnwindSafe, catch_unwind};

use huddle_recover::{Outcome, Step};
use huddle_wire::control::Control;
use huddle_wire::control::survey::RecoverRequest;

use crate::seconds;
use crate::shop::{ITEMS, Shop};
use crate::tool::{self, ask, cells, confirming, try_plan, wait_until_mended};

/// Salvages cell 1 from server 3, while `victim` crashes after so many writes. Says whether it had more.
fn crash_in_the_commit(victim: u32, writes: u32) -> bool {
    let mut shop = Shop::open(6, 6);
    shop.run(seconds(3));
    shop.kill(3);
    (4..6).for_each(|server| shop.wipe(server));
    (3..6).for_each(|server| shop.start(server));
    shop.run(seconds(3));
    let plan = try_plan(&mut shop, &[]).unwrap();
    assert_eq!(cells(&plan, "salvaged"), [1]);
    let (mut run, mut answers) = (tool::begin(&shop, confirming(&plan, &[])), Vec::new());
    let commit = loop {
        let Step::Ask(questions) = run.step(answers) else { panic!("it ended without a commit") };
        if let (_, commit @ Control::Recover(RecoverRequest::Commit { .. })) = &questions[0] {
            break commit.clone();
        }
        answers = ask(&mut shop, questions);
    };

    (0..6).filter(|&it| it != victim).for_each(|server| shop.tell(server, commit.clone()));
    let folder = shop.servers[victim as usize].folder.clone();
    folder.borrow_mut().writes_until_crash = Some(writes);
    let ended = catch_unwind(AssertUnwindSafe(|| {
        shop.tell(victim, commit);
        shop.run(seconds(1));
    }));
    let has_crashed = folder.borrow_mut().writes_until_crash.take().is_none();
    assert_eq!(ended.is_err(), has_crashed);
    shop.kill(victim);
    folder.borrow_mut().lose_unsynced_map();
    shop.start(victim);
    shop.run(seconds(1));
    shop.notices.clear();

    let outcome = tool::run(&mut shop, confirming(&plan, &[]));
    assert!(matches!(outcome, Outcome::Applied { .. }), "{outcome:?}");
    wait_until_mended(&mut shop);
    shop.wait_until_ready();
    shop.read(ITEMS);
    shop.write(ITEMS);
    has_crashed
}

#[test]
fn a_crash_between_any_two_files_loses_nothing() {
    // They have a whole cell's disk, the salvaged one, and an empty one.
    for victim in [0, 3, 4] {
        let crashes = (0..).take_while(|&writes| crash_in_the_commit(victim, writes)).count();
        assert!(crashes >= 4, "server {victim} changed only {crashes} files");
    }
}
