//! A router beside servers that report cutoffs.

use bytes::Bytes;
use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_commands::changes::{Change, Written, commit_of};
use huddle_router::{Options, Reads, Want};
use huddle_wire::commit::{self, Commit};
use huddle_wire::control::Notice;
use huddle_wire::cutoff::{Cutoffs, Rank};
use huddle_wire::signs::SignKind;
use huddle_wire::{CellId, ServerId};

use crate::crowds::all_servers;
use crate::fake_cluster::{FakeCluster, keys, millis, seats};
use crate::overload::{known_set, stream};
use crate::{assert_whole, reading};

const FULL: CellId = CellId(1);

fn small() -> FakeCluster {
    FakeCluster::warm(16, reading(Reads::AnyReplica))
}

pub fn cut(cluster: &mut FakeCluster, servers: impl IntoIterator<Item = ServerId>, reads: Rank) {
    let cutoffs = servers.into_iter().map(|it| (it, Cutoffs { reads, ..Cutoffs::OPEN }));
    cluster.cutoffs.extend(cutoffs);
}

/// The cutoff that the narrowest work passes after so long at most.
pub fn delaying(wait_millis: u64) -> Rank {
    Rank::ONE.after(millis(wait_millis))
}

fn keys_at_home(cluster: &FakeCluster, cell: CellId) -> Vec<Bytes> {
    keys("own", 400).into_iter().filter(|key| cluster.home(key) == cell).collect()
}

#[test]
fn a_query_stays_unsent_while_one_of_its_cells_is_full_and_then_is_answered() {
    let mut cluster = small();
    let (wide, own) = (keys("key", 100), keys_at_home(&cluster, FULL));
    cluster.put(&[&wide[..], &own].concat(), None);
    assert_whole(&cluster.read(&wide));
    cut(&mut cluster, seats(FULL), delaying(1500));
    cluster.begin_read(&own, Want::Values);
    cluster.wait(millis(20));
    cluster.requests.clear();

    let ticket = cluster.begin_read(&wide, Want::Values);
    cluster.wait(millis(300));
    assert!(cluster.requests.is_empty(), "{} requests were sent", cluster.requests.len());
    cut(&mut cluster, seats(FULL), Rank::LAST);
    assert_whole(&cluster.end_read(ticket));
}

#[test]
fn a_full_replica_is_left_for_one_with_room() {
    let mut cluster = small();
    let set = known_set(&mut cluster, "a", FULL);
    cut(&mut cluster, seats(FULL).into_iter().take(2), Rank::FIRST);
    (0..10).for_each(|_| assert_whole(&cluster.read(&set)));
    for _ in 0..50 {
        assert_whole(&cluster.read(&set));
        assert_eq!(Vec::from_iter(cluster.servers_asked()), [seats(FULL)[2]]);
    }
}

#[test]
fn narrow_queries_pass_before_wide_ones_and_a_querys_requests_have_one_rank() {
    let mut cluster = small();
    let (narrow, wide) = (known_set(&mut cluster, "a", FULL), keys("key", 100));
    cluster.put(&wide, None);
    assert_whole(&cluster.read(&wide));
    let rank = cluster.requests[0].1.rank;
    assert!(rank > Rank::FIRST && cluster.requests.iter().all(|it| it.1.rank == rank));

    cut(&mut cluster, all_servers(), Rank::ONE);
    (0..20).for_each(|_| assert_whole(&cluster.read(&wide)));
    let mut prompt = |set: &[Bytes]| {
        let is_prompt = |_: &u32| {
            let began = cluster.now;
            assert_whole(&cluster.read(set));
            cluster.now - began < millis(5)
        };
        (0..50).filter(is_prompt).count()
    };
    assert_eq!(prompt(&narrow), 50);
    assert!(prompt(&wide) < 25);
}

#[test]
fn a_backlog_for_a_full_cell_takes_a_part_of_the_memory_and_delays_no_other_query() {
    let options = Options { keys_in_flight_max: 4000, ..reading(Reads::AnyReplica) };
    let mut cluster = FakeCluster::warm(16, options);
    cluster.notify(CellId(0), Notice::Subscribers(240));
    let sets = [("a", FULL), ("b", CellId(2))].map(|it| known_set(&mut cluster, it.0, it.1));
    cut(&mut cluster, seats(FULL), delaying(1500));
    stream(&mut cluster, &sets[0], 1, 1);
    cluster.wait(millis(20));
    for _ in 0..200 {
        stream(&mut cluster, &sets[0], 1, 1);
        let began = cluster.now;
        assert_whole(&cluster.read(&sets[1]));
        assert!(cluster.now - began < millis(5));
    }
    assert_eq!(cluster.router.counters().queries_waiting, 10);
}

#[test]
fn a_refusal_by_a_holder_causes_no_detour_but_its_death_does_and_that_is_ranked_by_its_width() {
    let (mut cluster, set, holder) = (small(), keys("a", 100), ServerId(9));
    cluster.put(&set, None);
    cluster.copy(holder, &set);
    cluster.announce(holder, &set[..6], SignKind::Set);
    assert_eq!(cluster.read(&set).fanout, 1);
    cut(&mut cluster, all_servers(), delaying(230));
    for _ in 0..20 {
        // Other queries tell it that the owners are full too.
        cluster.read(&keys("b", 100));
        assert_eq!(cluster.read(&set).fanout, 1);
    }

    cut(&mut cluster, all_servers(), Rank::LAST);
    let is_wide = |_: &u32| {
        cluster.dead.remove(&holder);
        cluster.wait(millis(1000));
        cluster.read(&set);
        let ticket = cluster.begin_read(&set, Want::Values);
        cluster.kill(holder);
        assert_whole(&cluster.end_read(ticket));
        cluster.requests.last().unwrap().1.rank > Rank::ONE
    };
    assert!((0..10).filter(is_wide).count() > 5);
}

#[test]
fn a_write_over_its_leaders_cutoff_ends_unsent_and_reads_go_on() {
    let mut cluster = FakeCluster::warm(4, crate::plain());
    let own = keys_at_home(&cluster, FULL);
    cluster.put(&own, None);
    let full = (cluster.leader(FULL), Cutoffs { commits: Rank::FIRST, ..Cutoffs::OPEN });
    cluster.cutoffs = [full].into();
    assert_whole(&cluster.read(&own));
    let ticket = cluster.begin_write(vec![Change::set(own[0].clone(), "new")]);
    for _ in 0..30 {
        cluster.wait(millis(100));
        assert_eq!(cluster.commit_requests().count(), 0);
        assert_whole(&cluster.read(&own));
    }
    assert_eq!(cluster.end_write(ticket), [Written::NotApplied]);
    assert_eq!(cluster.router.counters().keys_in_flight, 0);

    cluster.wait(millis(2000));
    cluster.cutoffs.insert(full.0, Cutoffs { commits: delaying(1500), ..Cutoffs::OPEN });
    assert_whole(&cluster.read(&own));
    let ticket = cluster.begin_write(vec![Change::set(own[0].clone(), "new")]);
    cluster.cutoffs.clear();
    cluster.end_write(ticket);
    assert_eq!(cluster.items[&own[0]].value, "new");
}

/// Bug 522.
#[test]
fn a_commit_whose_keys_are_locked_waits_for_no_cutoff() {
    let mut cluster = FakeCluster::warm(4, crate::plain());
    let own = keys_at_home(&cluster, FULL);
    cluster.put(&own, None);
    let full = (cluster.leader(FULL), Cutoffs { commits: delaying(1500), ..Cutoffs::OPEN });
    cluster.cutoffs = [full].into();
    assert_whole(&cluster.read(&own));
    let rank = Some(commit::Rank { clock: 1, tie: 1 });
    let changes = vec![Change::set(own[0].clone(), "new")];
    let locked = Commit { rank, ..commit_of(&changes) };
    let ticket = cluster.router.commit(cluster.now, locked, Time::NEVER).unwrap();
    cluster.writing.insert(ticket, changes);
    cluster.wait(millis(20));
    assert_eq!(cluster.items[&own[0]].value, "new");
}

/// Whether all of twenty wide queries are answered beside cutoffs that stand still.
fn answers_wide_queries(bug: Option<Bug>) -> bool {
    planted::plant(bug);
    let (mut cluster, wide) = (small(), keys("key", 100));
    cut(&mut cluster, all_servers(), delaying(100));
    (0..20).all(|_| {
        let ticket = cluster.begin_read(&wide, Want::Values);
        cluster.wait(millis(600));
        cluster.has_answered(ticket)
    })
}

/// Bug 433.
#[test]
fn a_wide_query_gets_its_turn_by_waiting() {
    assert!(answers_wide_queries(None));
    assert!(!answers_wide_queries(Some(Bug::RankNeverAges)) || !cfg!(debug_assertions));
}
