//! The procedure of `huddle recover`, and servers that come back from an earlier generation.

use huddle_commands::changes::{Change, Written};
use huddle_recover::{Obstacle, Options, Outcome, Step};
use huddle_router::{Found, Want};
use huddle_wire::control::Control;
use huddle_wire::control::survey::Enrolment;
use huddle_wire::coordination::Order;
use huddle_wire::generation::Generation;
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::waits::Need;
use huddle_wire::{CellId, CellStage, Group, RequestId, ServerId};

use crate::harness::{Packet, REPLACE_AFTER};
use crate::recovery::{lose, order};
use crate::revivals::back_up;
use crate::seconds;
use crate::shop::{ITEMS, Shop, key};
use crate::tool::{
    self, Judge, cells, confirming, recover, try_plan, try_recover, wait_until_mended,
};
use crate::write_offs::{assert_serve_nothing, cut_off};

fn needs(shop: &mut Shop, server: u32, need: Need) -> bool {
    let now = shop.now;
    shop.node(server).waits(now).iter().any(|it| it.need == need)
}

fn has_disk(shop: &Shop, server: u32, cell: u16) -> bool {
    shop.servers[server as usize].folder.borrow().disks.contains_key(&Group::Cell(CellId(cell)))
}

fn heal(shop: &mut Shop) {
    shop.loses = Box::new(|_| false);
    shop.cut_from_operator = 0..0;
}

/// Cell 1 has only the disk of server 3, which lacks the last writes. Servers 4 and 5 are empty.
fn with_one_old_disk() -> (Shop, Judge) {
    let mut shop = Shop::open(9, 9);
    shop.gather(0..50, CellId(1));
    shop.run(seconds(1));
    shop.kill(3);
    shop.run(seconds(2));
    shop.write(25..100);
    let judge = Judge::new(&mut shop);
    (4..6).for_each(|server| shop.wipe(server));
    (3..6).for_each(|server| shop.start(server));
    shop.run(seconds(5));
    (shop, judge)
}

#[test]
fn a_survey_changes_nothing_and_a_plan_of_a_sound_cluster_can_be_applied_under_load() {
    let mut shop = Shop::open(10, 9);
    let plan = try_plan(&mut shop, &[]).unwrap();
    assert!(plan.is_needless && plan.set_aside.is_empty(), "{plan}");
    shop.trade_for(seconds(3));
    shop.gather(0..100, CellId(2));
    let judge = Judge::new(&mut shop);

    let outcome = tool::run(&mut shop, confirming(&plan, &[]));
    assert!(matches!(outcome, Outcome::Applied { .. }), "{outcome:?}");
    shop.read(ITEMS);
    shop.trade_until("the mend has ended", |it| it.map().losses.step.is_none());
    judge.check(&mut shop, &plan);
}

#[test]
fn the_unspent_permits_of_a_salvaged_disk_count_as_no_moves() {
    let mut shop = Shop::open(9, 9);
    // All but one of the items change once they are offered, and so they stay.
    let (item, leader) = (shop.native_of(CellId(1)), shop.leader_of(CellId(1)).unwrap());
    shop.loses = Box::new(|it| {
        matches!(
            it,
            Packet::Peer {
                from: ServerId(0..3),
                message: PeerMessage::Cell { cell: CellId(1), message: CellMessage::Move { .. } },
                ..
            }
        )
    });
    let keys = ITEMS.map(key).collect();
    shop.tell(leader, Control::Move { id: RequestId(1), target: CellId(0), keys });
    shop.wait_until("they are staged", |it| {
        it.node(0).cell().unwrap().staged_moves().next().is_some()
    });
    shop.write(item + 1..ITEMS.end);
    heal(&mut shop);
    shop.wait_until("one has moved", |it| {
        it.nodes().any(|(_, node)| node.status(it.now).cell.unwrap().moved > 0)
    });
    shop.run(seconds(1) / 2);
    (3..6).for_each(|server| shop.kill(server));
    (4..6).for_each(|server| shop.wipe(server));
    (3..6).for_each(|server| shop.start(server));
    shop.run(seconds(5));
    assert!(shop.overview().unwrap().permits_outstanding > 1, "set-up");
    recover(&mut shop, &[1], &[]);
    wait_until_mended(&mut shop);
    shop.settle();
    assert_eq!(shop.status_of(CellId(1)).moved, 1);
}

#[test]
fn a_query_outlasts_a_recovery_and_a_write_that_waits_for_the_mend_is_seldom_tried() {
    let mut shop = Shop::open(9, 9);
    let (kept, lost) = (shop.native_of(CellId(0)), shop.native_of(CellId(2)));
    let old = shop.map();
    lose(&mut shop, CellId(2));
    shop.run(seconds(11));
    recover(&mut shop, &[], &[2]);
    shop.restart_router_with(Default::default(), old);
    shop.read(kept..kept + 1);

    shop.run(seconds(4));
    let entries =
        |it: &Shop| [0, 1].map(|cell| it.status_of(CellId(cell)).applied).iter().sum::<u64>();
    let before = entries(&shop);
    let written = shop.try_change(vec![Change::delete(key(lost))]);
    assert!(!matches!(written[0], Written::Applied { .. }), "set-up");
    assert!(entries(&shop) - before < 50, "{} entries", entries(&shop) - before);
}

#[test]
fn after_a_power_cut_one_machine_never_returns_and_nothing_is_lost() {
    for spares in [0, 1] {
        let mut shop = Shop::open(12 + spares, 12);
        shop.gather(0..100, CellId(0));
        (0..12 + spares).for_each(|server| shop.kill(server));
        (1..12 + spares).for_each(|server| shop.start(server));
        shop.run(seconds(20));
        assert!(needs(&mut shop, 1, Need::Server));

        let plan = recover(&mut shop, &[0], &[]);
        assert_eq!((plan.given_up, plan.needs_others_off), (vec![ServerId(0)], false));
        assert_eq!(plan.cells[0].absent.is_some(), spares == 0);
        wait_until_mended(&mut shop);
        shop.trade_for(seconds(2));
    }
}

#[test]
fn a_command_that_is_left_in_a_script_does_not_act_twice() {
    let (mut shop, judge) = with_one_old_disk();
    let backups = [3, 4, 5].map(|server| back_up(&shop, server));
    let plan = recover(&mut shop, &[1], &[]);
    judge.check(&mut shop, &plan);
    let generation = shop.map().generation();

    // Every disk of the cell is back at its state before the recovery.
    for (server, backup) in (3..).zip(backups) {
        shop.kill(server);
        shop.servers[server as usize].folder.replace(backup);
    }
    (3..6).for_each(|server| shop.start(server));
    for _ in 0..2 {
        tool::run(&mut shop, confirming(&plan, &[]));
        assert_serve_nothing(&mut shop, 3..6);
        assert!(shop.nodes().all(|(_, node)| node.generation() == generation));
    }
    assert!(needs(&mut shop, 3, Need::Recovery) || needs(&mut shop, 3, Need::Server));
}

#[test]
fn a_plan_is_not_applied_once_a_server_has_restarted_or_returned() {
    let (mut shop, _) = with_one_old_disk();
    let plan = try_plan(&mut shop, &[]).unwrap();
    shop.kill(8);
    for returns in [false, true] {
        (8..9).filter(|_| returns).for_each(|server| shop.start(server));
        let outcome = tool::run(&mut shop, confirming(&plan, &[]));
        assert!(matches!(outcome, Outcome::Planned(it) if it.hash != plan.hash && !it.is_paused));
    }
}

#[test]
#[ignore = "long"]
fn the_tool_may_die_after_any_message_and_any_server_restart_then() {
    let mut sent_max = 0;
    for (limit, restarts) in (9..).flat_map(|it| [(it, false), (it, true)]) {
        if limit > 9 && sent_max < limit - 1 {
            return assert!(limit > 27, "the run has three rounds");
        }
        let (mut shop, judge) = with_one_old_disk();
        let plan = try_plan(&mut shop, &[]).unwrap();
        let (mut run, mut answers, mut sent) =
            (tool::begin(&shop, confirming(&plan, &[])), Vec::new(), 0);
        while sent < limit
            && let Step::Ask(mut questions) = run.step(answers)
        {
            questions.truncate(limit - sent);
            sent += questions.len();
            answers = tool::ask(&mut shop, questions);
        }
        sent_max = sent;
        for server in (0..9).filter(|_| restarts) {
            shop.kill(server);
            shop.start(server);
        }
        shop.run(seconds(15));

        // A commit that one server has taken reaches the others by itself.
        if shop.nodes().all(|(_, node)| node.generation() == Generation::FIRST) {
            assert_eq!(needs(&mut shop, 0, Need::Recovery), limit > 9);
            recover(&mut shop, &[1], &[]);
        }
        assert!(shop.nodes().all(|(_, node)| node.generation().count == 1));
        judge.check(&mut shop, &plan);
    }
}

#[test]
fn two_runs_at_once_begin_one_generation() {
    // Each bit says which run's message reaches a server first, in each round.
    for order in (0..1 << 18).step_by(9973) {
        let (mut shop, judge) = with_one_old_disk();
        let plan = try_plan(&mut shop, &[]).unwrap();
        let mut runs = [(); 2].map(|()| {
            shop.step();
            tool::begin(&shop, confirming(&plan, &[]))
        });
        let (mut steps, mut bits) = (runs.each_mut().map(|run| run.step(Vec::new())), order);
        while steps.iter().any(|it| matches!(it, Step::Ask(_))) {
            let mut answers = [Vec::new(), Vec::new()];
            for server in 0..9 {
                bits = (bits >> 1) | ((bits & 1) << 17);
                for turn in [bits & 1, !bits & 1] {
                    let Step::Ask(questions) = &steps[turn] else { continue };
                    let its = questions.iter().filter(|it| it.0 == shop.peer_address(server));
                    let its = its.cloned().collect();
                    answers[turn].extend(tool::ask(&mut shop, its));
                }
            }
            for (turn, answers) in answers.into_iter().enumerate() {
                if matches!(steps[turn], Step::Ask(_)) {
                    steps[turn] = runs[turn].step(answers);
                }
            }
        }
        assert!(steps.iter().any(|it| matches!(it, Step::Done(Outcome::Applied { .. }))));
        let generation = shop.map().generation();
        assert!(shop.nodes().all(|(_, node)| node.generation() == generation));
        judge.check(&mut shop, &plan);
    }
}

#[test]
fn a_commit_that_reached_one_server_is_finished_though_a_later_run_has_locked_the_others() {
    let (mut shop, judge) = with_one_old_disk();
    let plan = try_plan(&mut shop, &[]).unwrap();
    let next = |shop: &mut Shop, run: &mut huddle_recover::Recovery, step| {
        let Step::Ask(questions) = step else { panic!("{step:?}") };
        run.step(tool::ask(shop, questions))
    };
    let mut first = tool::begin(&shop, confirming(&plan, &[]));
    let step = first.step(Vec::new());
    let step = next(&mut shop, &mut first, step);
    let mut step = next(&mut shop, &mut first, step);
    while !first.pause().is_zero() {
        step = next(&mut shop, &mut first, step);
    }
    let Step::Ask(commits) = step else { unreachable!() };
    let mut second = tool::begin(&shop, confirming(&plan, &[]));
    let step = second.step(Vec::new());
    let locks = next(&mut shop, &mut second, step);

    cut_off(&mut shop, 0..1);
    tool::ask(&mut shop, commits[..1].into());
    let outcome = tool::finish(&mut shop, &mut second, locks);
    assert_eq!(outcome, Outcome::Refused(Obstacle::NotLocked(ServerId(0))));
    heal(&mut shop);
    shop.run(seconds(10));
    assert!(has_disk(&shop, 3, 1) && needs(&mut shop, 3, Need::Recovery));

    assert!(
        matches!(tool::run(&mut shop, Options::default()), Outcome::Unfinished(it) if it.hash == plan.hash)
    );
    tool::run(&mut shop, confirming(&plan, &[]));
    judge.check(&mut shop, &plan);
}

#[test]
fn servers_that_others_still_hear_are_not_given_up() {
    let mut shop = Shop::open(9, 9);
    shop.cut_from_operator = 6..9;
    shop.run(seconds(5));
    let outcome = tool::run(&mut shop, Options::default());
    assert!(matches!(outcome, Outcome::Refused(Obstacle::StillRunning { .. })), "{outcome:?}");
}

#[test]
fn giving_up_more_cells_than_routers_are_guarded_against_takes_the_operators_word() {
    for (cell_count, lost, needs_word) in
        [(2, 1, true), (3, 1, false), (4, 2, true), (9, 4, false), (9, 5, true)]
    {
        let mut shop = Shop::open(3 * cell_count, 3 * cell_count);
        (3 * (cell_count - lost)..3 * cell_count).for_each(|server| shop.kill(server));
        let plan = try_plan(&mut shop, &[]).unwrap();
        let outcome =
            tool::run(&mut shop, Options { apply: Some(plan.hash), ..Options::default() });
        assert_eq!(outcome == Outcome::Refused(Obstacle::OthersMayRun), needs_word);
        assert_eq!(shop.map().generation() == Generation::FIRST, needs_word);
    }
}

#[test]
fn so_does_a_pair_of_which_one_has_given_its_id_to_a_new_machine() {
    let mut shop = Shop::open(6, 6);
    shop.run(seconds(1));
    (4..6).for_each(|server| shop.kill(server));
    shop.servers.push(Default::default());
    shop.servers[6].borrowed_id = Some(ServerId(4));
    shop.start(6);
    shop.run(seconds(5));
    assert!(try_plan(&mut shop, &[]).unwrap().needs_others_off);
}

#[test]
fn a_lone_survivor_is_told_to_start_another_server() {
    let mut shop = Shop::open(3, 3);
    let judge = Judge::new(&mut shop);
    shop.run(seconds(1));
    (1..3).for_each(|server| shop.wipe(server));
    assert!(matches!(try_plan(&mut shop, &[]), Err(Obstacle::TooFewServers(_))));

    shop.servers.push(Default::default());
    shop.start(3);
    let plan = recover(&mut shop, &[0], &[]);
    judge.check(&mut shop, &plan);
}

#[test]
fn the_third_server_of_a_whole_cell_returns_by_itself() {
    let mut shop = Shop::open(9, 9);
    shop.kill(5);
    lose(&mut shop, CellId(2));
    recover(&mut shop, &[], &[2]);
    wait_until_mended(&mut shop);
    shop.write(ITEMS);

    shop.start(5);
    shop.run(seconds(1));
    shop.wait_until_ready();
    assert_eq!(shop.servers[5].folder.borrow().set_aside.len(), 1);
    shop.kill(3);
    shop.run(seconds(3));
    shop.read(ITEMS);
}

/// Servers 4 and 5 serve on, out of everybody's reach, while cell 1 is salvaged from server 3.
fn with_a_pair_left_behind() -> Shop {
    let mut shop = Shop::open(11, 9);
    shop.run(seconds(1));
    shop.kill(3);
    shop.run(seconds(10));
    shop.write(ITEMS);
    let judge = Judge::new(&mut shop);
    cut_off(&mut shop, 4..6);
    shop.cut_from_operator = 4..6;
    shop.deaf_to_router = vec![ServerId(4), ServerId(5)];
    shop.start(3);
    shop.run(seconds(5));
    let plan = recover(&mut shop, &[1], &[]);
    assert_eq!(plan.given_up, [4, 5].map(ServerId));
    judge.check(&mut shop, &plan);
    shop
}

#[test]
fn a_pair_that_was_given_up_stops_when_it_is_heard_again_and_keeps_its_disks() {
    let mut shop = with_a_pair_left_behind();
    shop.deaf_to_router.clear();
    heal(&mut shop);
    shop.trade_for(seconds(5));
    cut_off(&mut shop, 4..6);
    for server in 4..6 {
        assert!(needs(&mut shop, server, Need::EmptyFolder) && has_disk(&shop, server, 1));
        shop.kill(server);
        shop.start(server);
    }
    assert_serve_nothing(&mut shop, 4..6);

    heal(&mut shop);
    (4..6).for_each(|server| shop.wipe(server));
    (4..6).for_each(|server| shop.start(server));
    shop.wait_until_ready();
    shop.read(ITEMS);
}

#[test]
fn a_restored_folder_of_that_pair_does_not_join_the_salvaged_disk() {
    let mut shop = with_a_pair_left_behind();
    let backup = back_up(&shop, 4);
    (4..6).for_each(|server| shop.kill(server));
    shop.servers[4].folder.replace(backup);
    heal(&mut shop);
    shop.start(4);
    shop.trade_for(seconds(10));
    assert!(matches!(shop.servers[4].folder.borrow().enrolment, Enrolment::LeftBehind(_)));
}

#[test]
fn the_cell_goes_on_when_the_pair_wakes_beside_a_new_machine_with_one_of_its_ids() {
    let mut shop = Shop::open(9, 9);
    shop.run(seconds(1));
    shop.kill(3);
    shop.run(seconds(10));
    shop.write(ITEMS);
    let judge = Judge::new(&mut shop);
    let paused = [4, 5].map(|server| shop.servers[server].node.take());
    shop.servers.push(Default::default());
    shop.servers[9].borrowed_id = Some(ServerId(4));
    [3, 9].into_iter().for_each(|server| shop.start(server));
    shop.run(seconds(5));
    let plan = recover(&mut shop, &[1], &[]);
    shop.deaf_to_router = vec![ServerId(5)];
    wait_until_mended(&mut shop);

    (4..).zip(paused).for_each(|(server, node)| shop.servers[server].node = node);
    shop.kill(9);
    shop.run(seconds(5));
    shop.start(9);
    shop.run(seconds(10));
    let now = shop.now;
    // The id is with whichever machine was heard while the other was down.
    let [survivor, old, new] = [3, 4, 9].map(|server| shop.node(server).is_ready(now));
    assert!(survivor && old != new, "the cell has stopped: {}", shop.describe());
    // The harness's router finds a server by its id alone.
    [4, 5].into_iter().for_each(|server| shop.kill(server));
    judge.check(&mut shop, &plan);
}

/// Server 0 stopped before cell 2 was added, and has the only disk of cell 0. Cell 1 is down too.
fn with_only_an_old_map() -> (Shop, Judge) {
    let mut shop = Shop::open(9, 6);
    shop.run(seconds(1));
    shop.kill(0);
    shop.order(Order::AddCell).unwrap();
    shop.trade_until("it has items", |it| it.locate(ITEMS).contains(&CellId(2)));
    shop.settle();
    shop.write(ITEMS);
    let judge = Judge::new(&mut shop);
    (1..3).for_each(|server| shop.wipe(server));
    (3..9).for_each(|server| shop.kill(server));
    (0..3).for_each(|server| shop.start(server));
    shop.run(seconds(5));
    (shop, judge)
}

#[test]
fn the_newest_map_of_any_server_is_taken() {
    let (mut shop, judge) = with_only_an_old_map();
    (3..9).for_each(|server| shop.start(server));
    shop.run(seconds(5));
    let plan = recover(&mut shop, &[0], &[]);
    assert_eq!(cells(&plan, "whole"), [1, 2]);
    judge.check(&mut shop, &plan);
}

#[test]
fn a_cell_that_the_plan_never_heard_of_stops_with_its_disks_and_the_operator_can_go_back_to_it() {
    let (mut shop, judge) = with_only_an_old_map();
    let plan = recover(&mut shop, &[0], &[1]);
    assert!(plan.needs_others_off && plan.cells.len() == 2);
    wait_until_mended(&mut shop);
    // Its number goes to another cell.
    (9..12).for_each(|_| shop.servers.push(Default::default()));
    (9..12).for_each(|server| shop.start(server));
    shop.run(seconds(5));
    order(&mut shop, Order::AddCell).unwrap();
    shop.wait_until("it is active", |it| it.map().cells[2].stage == CellStage::Active);

    (3..9).for_each(|server| shop.start(server));
    shop.run(REPLACE_AFTER);
    assert_serve_nothing(&mut shop, 3..9);
    assert!((6..9).all(|server| needs(&mut shop, server, Need::EmptyFolder) && has_disk(&shop, server, 2)));
    let plan = try_plan(&mut shop, &[]).unwrap();
    assert!(plan.passed_over.contains(&ServerId(6)), "{plan}");

    let plan = try_recover(&mut shop, &[6]).unwrap();
    assert_eq!((cells(&plan, "whole"), cells(&plan, "lost")), (vec![1, 2], vec![0]));
    shop.restart_router(Default::default());
    judge.check(&mut shop, &plan);
}

#[test]
fn two_halves_that_were_recovered_apart_never_merge_and_the_operator_picks_one() {
    let mut shop = Shop::open(6, 6);
    let judge = Judge::new(&mut shop);
    cut_off(&mut shop, 3..6);
    for (unreached, lost) in [(3..6, 1), (0..3, 0)] {
        shop.cut_from_operator = unreached;
        assert!(recover(&mut shop, &[], &[lost]).needs_others_off);
    }
    shop.run(seconds(30));
    heal(&mut shop);
    shop.run(seconds(10));
    assert_ne!(shop.node(0).generation(), shop.node(3).generation());
    assert!(
        [0..3, 3..6].map(|mut side| side.any(|it| needs(&mut shop, it, Need::Recovery)))
            == [true; 2]
    );
    assert!(matches!(try_plan(&mut shop, &[]), Err(Obstacle::TwoHistories { cell: None, .. })));

    let plan = try_recover(&mut shop, &[3]).unwrap();
    assert_eq!(plan.passed_over, [0, 1, 2].map(ServerId));
    assert!(shop.servers[..3].iter().all(|it| it.folder.borrow().set_aside.len() == 1));
    judge.check(&mut shop, &plan);
}

#[test]
fn a_cell_whose_change_of_seats_only_its_own_servers_know_is_whole() {
    let mut shop = Shop::open(10, 9);
    shop.loses = Box::new(|packet| match packet {
        Packet::Peer { to, message: huddle_wire::peer::PeerMessage::Map(_), .. } => {
            (3..6).contains(&to.0)
        }
        _ => false,
    });
    shop.order(Order::Replace(ServerId(8))).unwrap();
    shop.trade_for(seconds(10));
    let judge = Judge::new(&mut shop);
    lose(&mut shop, CellId(0));
    heal(&mut shop);
    let plan = recover(&mut shop, &[], &[0]);
    assert_eq!(plan.cells[2].servers, Some([6, 7, 9].map(ServerId)));
    judge.check(&mut shop, &plan);
}

#[test]
fn a_salvaged_cell_whose_one_disk_is_lost_before_the_others_have_copied_it_is_not_called_whole() {
    let (mut shop, judge) = with_one_old_disk();
    cut_off(&mut shop, 3..4);
    recover(&mut shop, &[1], &[]);
    shop.run(seconds(5));
    shop.wipe(3);
    shop.start(3);
    heal(&mut shop);
    shop.run(seconds(20));
    let item = shop.native_of(CellId(1));
    assert_eq!(shop.query(item..item + 1, Want::Values).found, [Found::Unreachable]);
    assert!(!matches!(
        shop.try_change(vec![Change::set(key(item), "x")])[0],
        Written::Applied { .. }
    ));

    let plan = recover(&mut shop, &[], &[1]);
    judge.check(&mut shop, &plan);
}
