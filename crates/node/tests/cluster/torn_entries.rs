//! Servers are stopped while they enter a generation: between two of their files, or for an upgrade.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use huddle_recover::{Outcome, Plan, Step};
use huddle_wire::control::Control;
use huddle_wire::control::survey::{Charter, RecoverRequest};
use huddle_wire::version::{FormatVersion, Formats};

use crate::seconds;
use crate::shop::{ITEMS, Shop};
use crate::tool::{self, ask, cells, confirming, try_plan, wait_until_mended};

/// Applies the plan up to its commit, and returns the charter that the tool would send.
fn lock_all(shop: &mut Shop, plan: &Plan) -> Charter {
    let (mut run, mut answers) = (tool::begin(shop, confirming(plan, &[])), Vec::new());
    loop {
        let Step::Ask(questions) = run.step(answers) else { panic!("it ended without a commit") };
        if let (_, Control::Recover(RecoverRequest::Commit { charter, .. })) = &questions[0] {
            return Charter::clone(charter);
        }
        answers = ask(shop, questions);
    }
}

fn commit_of(charter: Charter) -> Control {
    Control::Recover(RecoverRequest::Commit { charter: charter.into(), has_entered: false })
}

/// Salvages cell 1 from server 3, while `victim` crashes after so many writes. Says whether it had more.
fn crash_in_the_commit(victim: u32, writes: u32, is_set_aside: bool) -> bool {
    let mut shop = Shop::open(6, 6);
    shop.run(seconds(3));
    shop.kill(3);
    if is_set_aside {
        // Server 3 misses a recovery, and so sets its disk aside when it returns.
        tool::recover(&mut shop, &[], &[]);
        wait_until_mended(&mut shop);
    }
    (4..6).for_each(|server| shop.wipe(server));
    (3..6).for_each(|server| shop.start(server));
    shop.run(seconds(3));
    let plan = try_plan(&mut shop, &[]).unwrap();
    assert_eq!(cells(&plan, "salvaged"), [1]);
    let commit = commit_of(lock_all(&mut shop, &plan));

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
    // They have a whole cell's disk, an empty one, and the salvaged one.
    for (victim, is_set_aside) in [(0, false), (4, false), (3, false), (3, true)] {
        let crashes = (0..).take_while(|&it| crash_in_the_commit(victim, it, is_set_aside)).count();
        assert!(crashes >= 4, "server {victim} changed only {crashes} files");
    }
}

#[test]
fn a_commit_that_an_earlier_release_began_is_finished() {
    let mut shop = Shop::open(6, 6);
    let plan = try_plan(&mut shop, &[]).unwrap();
    let mut charter = lock_all(&mut shop, &plan);
    Arc::make_mut(&mut charter.map).formats = Formats::at(FormatVersion(8));
    let commit = commit_of(charter);
    (0..6).for_each(|server| shop.tell(server, commit.clone()));
    assert!(shop.nodes().all(|(_, node)| node.generation().count == 1));
    wait_until_mended(&mut shop);
    shop.read(ITEMS);
}

#[test]
fn finishing_an_old_plan_is_no_success_while_a_later_run_holds_locks() {
    let mut shop = Shop::open(6, 6);
    let first = tool::recover(&mut shop, &[], &[]);
    wait_until_mended(&mut shop);
    let second = try_plan(&mut shop, &[]).unwrap();
    let (mut run, mut answers) = (tool::begin(&shop, confirming(&second, &[])), Vec::new());
    while let Step::Ask(mut questions) = run.step(answers) {
        if let (_, Control::Recover(RecoverRequest::Lock { .. })) = questions[0] {
            questions.pop();
            ask(&mut shop, questions);
            break;
        }
        answers = ask(&mut shop, questions);
    }
    let outcome = tool::run(&mut shop, confirming(&first, &[]));
    assert!(matches!(outcome, Outcome::Refused(_)), "it ended with most servers locked");
    tool::recover(&mut shop, &[], &[]);
    wait_until_mended(&mut shop);
    shop.read(ITEMS);
}
