//! The plots: stories in which a group once lost a write, and random ones.
//!
//! A story is seldom played as it is written. Acts are left out, added, swapped and recast, since
//! the next bug is likely to lie a step or two from the last.

use huddle_wire::replica::ExclusionStage::{self, Excluded, Excluding, Readmitting};
use rand::Rng;
use rand::rngs::SmallRng;

use self::Act::*;
use super::filters::Kind::{self, Any, Cancellations, Grants, Hellos, Maps, News, Pongs, Welcomes};
use crate::scenario::pick;

/// A set of roles.
pub(super) type Roles = u8;
/// The group's holders when the plot begins. `A` leads more often than the others.
pub(super) const A: Roles = 1;
pub(super) const B: Roles = 2;
pub(super) const C: Roles = 4;
/// The latest successor.
pub(super) const N: Roles = 8;
/// A second machine with a holder's id.
pub(super) const STAND_IN: Roles = 16;
/// Every server without another role.
pub(super) const REST: Roles = 32;
pub(super) const ALL: Roles = 63;

/// One step of a plot. One that the promises don't cover, such as a second bad disk, does nothing.
#[derive(Clone, Copy, Debug)]
pub(super) enum Act {
    /// They stay down until they are started.
    Kill(Roles),
    Start(Roles),
    /// For 5 s.
    Pause(Roles),
    /// For longer than a recovery takes.
    Stall(Roles),
    /// For as long, the first router reaches only these.
    Strand(Roles),
    /// For so many milliseconds, and with their clocks if the run has freezes.
    Freeze(Roles, u64),
    /// The same for the first router.
    FreezeRouter(u64),
    /// It gives up its enrolment, as a locked server would have it do.
    WithdrawRouter,
    AddCell,
    /// Whichever of them leads is told to move all its items to some other cell.
    Move(Roles),
    BackUp(Roles),
    Restore(Roles),
    Empty(Roles),
    /// Empties two holders' folders. The group must wait until the plot's end brings them back.
    EmptyBoth(Roles),
    /// Restores two holders, if the third has every command that was applied.
    RestoreBoth(Roles),
    /// Empties any number of folders for good.
    Destroy(Roles),
    /// Until a plan of `huddle recover` has been applied.
    Recover,
    /// Nothing passes between the first servers and the second.
    Cut(Roles, Roles),
    /// Some messages from the first to the second are lost.
    Lose(Roles, Roles, Kind),
    /// Or they are held until `Release`.
    Hold(Roles, Roles, Kind),
    /// Or they arrive, and once more at `Release`.
    Record(Roles, Roles, Kind),
    /// Ends every `Cut`, `Lose`, `Hold` and `Record`.
    Heal,
    Release,
    /// Orders that, until the seat has moved in the coordinator's map.
    Replace(Roles),
    /// Drains the group, or the cell of the coordinator's `A`.
    Drain,
    /// Starts a second machine with this server's id, on an empty folder or on its backup.
    StartStandIn(Roles),
    RestartRouters,
    /// Waits until the group has saved a few more commands. Every wait has a limit.
    Write,
    /// Milliseconds.
    Wait(u64),
    AwaitStage(ExclusionStage),
    AwaitJoin(Roles),
    /// Until they have the latest map.
    AwaitNews(Roles),
    AwaitWaking(Roles),
    /// Until all three holders have caught up.
    AwaitWhole,
}

/// Each with the probe that counts it. A number is that of a bug in `journal/bugs`.
#[rustfmt::skip]
const STORIES: [(&str, &[Act]); 19] = [
    // 1.
    ("plot: an old disk beside a successor", &[
        BackUp(A), Lose(ALL, ALL, Maps), Replace(B), Cut(C, ALL), Write, Kill(A), Restore(A), Heal,
        AwaitNews(N | C), Start(A), Wait(3000),
    ]),
    ("plot: an old disk beside a dead server's successor", &[
        BackUp(A), Lose(ALL, ALL, News), Replace(B), Cut(C, ALL), Write, Kill(A | B), Restore(A),
        Heal, Start(A), Wait(3000), Start(B), Wait(1000),
    ]),
    // 2.
    ("plot: an old disk beside an emptied former member", &[
        Cut(C, ALL), AwaitStage(Excluded), BackUp(A), Heal, AwaitWhole, Replace(B), AwaitWhole,
        Write, Kill(ALL), Empty(B), Restore(A), RestartRouters, Start(A | B), Wait(9000),
        Start(ALL), Wait(2000),
    ]),
    // 3.
    ("plot: an old disk beside two former members", &[
        BackUp(A), Kill(B), Replace(B), AwaitWhole, Replace(C), AwaitWhole, Write, Kill(ALL),
        Empty(C), Restore(A), RestartRouters, Start(A | B | C), Wait(4000), Start(ALL), Wait(2000),
    ]),
    ("plot: an old disk beside a surviving former member", &[
        BackUp(A), Lose(ALL, ALL, Maps), Replace(B), Kill(B), Heal, Cut(C, N), AwaitJoin(N),
        Write, Kill(ALL), Restore(A), Heal, Start(A | B | C), Wait(3000), Start(ALL), Wait(2000),
    ]),
    ("plot: a former member was emptied before it lost its seat", &[
        Cut(C, ALL), AwaitStage(Excluded), BackUp(A), Heal, AwaitWhole, Cut(B, A | C), Empty(B),
        Wait(1500), Cut(B, ALL), Replace(B), AwaitWhole, Write, Kill(A), Restore(A), Heal,
        Cut(A | B, C | N | REST), Start(A), AwaitJoin(A), AwaitJoin(A), Write,
    ]),
    // 4.
    ("plot: a paused server wakes beside its stand-in", &[
        Pause(B), StartStandIn(B), AwaitJoin(STAND_IN), Cut(A | STAND_IN, B | C), AwaitWaking(B),
        Write, Wait(4000), Heal, Wait(2000),
    ]),
    ("plot: a server is heard again after its stand-in", &[
        Cut(B, ALL), StartStandIn(B), AwaitJoin(STAND_IN), Cut(C, ALL), Write, Kill(STAND_IN | C),
        Heal, Cut(B, ALL), Start(C), AwaitJoin(C), Heal, Cut(A, ALL), Wait(4500), Heal, Wait(1000),
    ]),
    ("plot: a stand-in while a seat moves", &[
        Lose(ALL, ALL, Maps), Replace(B), Cut(A, ALL), StartStandIn(A), Heal, Cut(A, ALL),
        AwaitJoin(STAND_IN | N), Write, Heal, Cut(A | B | C, N | STAND_IN), Wait(4000),
    ]),
    // 6.
    ("plot: a former holder hears nothing, beside an exclusion", &[
        Lose(ALL, ALL, Maps), Replace(B), Kill(C), AwaitStage(Excluded), Heal, Cut(B, ALL),
        AwaitJoin(N), Write, Kill(A), Empty(A), Heal, Cut(A | B, N | REST), Start(A), Wait(4000),
    ]),
    // 7.
    ("plot: a successor is wiped after it joined with one answer", &[
        Lose(ALL, ALL, Maps), Replace(B), Cut(C, ALL), AwaitStage(Excluded), Heal, Cut(C, ALL),
        Lose(ALL & !A, B, Any), AwaitJoin(N), Heal, Lose(ALL & !A, B, Any), Lose(N, C, Any),
        Wait(1000), Heal, Lose(ALL & !A, B, Any), AwaitWhole, Cut(C, ALL), Write, Kill(A),
        Empty(N), Heal, Wait(4000),
    ]),
    // 8.
    ("plot: a grant outlives a reboot", &[
        Hold(B, A, Pongs), Wait(150), Kill(B), Heal, Lose(B, A, Hellos), Start(B), Wait(400),
        Hold(A, B, Grants), Release, Wait(150), Heal, AwaitWhole, Release, Wait(30), Cut(B, ALL),
        Write, Wait(500),
    ]),
    ("plot: an earlier life's messages come again", &[
        BackUp(B), Record(B, ALL, Any), Record(ALL, B, Any), Kill(B), Start(B), AwaitWhole, Heal,
        Cut(C, ALL), Write, Kill(B), Restore(B), Heal, Cut(A, ALL), Start(B), Wait(200), Release,
        Wait(2000),
    ]),
    // 9.
    ("plot: two old disks, and the third is a little late", &[
        Cut(C, ALL), AwaitStage(Excluded), BackUp(A | B), Heal, AwaitWhole, Write, Kill(A | B),
        Kill(C), RestoreBoth(A | B), Start(A | B), Wait(700), Start(C), Wait(2000),
    ]),
    ("plot: two old disks, and the third stays away", &[
        Cut(C, ALL), AwaitStage(Excluded), BackUp(A | B), Heal, AwaitWhole, Write, Kill(A | B),
        Cut(C, ALL), RestoreBoth(A | B), Start(A | B), AwaitJoin(A | B), Write, Write,
    ]),
    // 10.
    ("plot: two empty disks after a replacement", &[
        Lose(REST, B, Any), Replace(B), AwaitWhole, Cut(C, ALL), Write, EmptyBoth(A | N), Heal,
        Lose(REST, B, Any), Wait(4000),
    ]),
    // 60.
    ("plot: a seat moves while an exclusion is half done", &[
        BackUp(A), Lose(ALL, ALL, Maps), Replace(B), Kill(C), AwaitStage(Excluding), Heal,
        AwaitJoin(N), Start(C), AwaitStage(Readmitting), Restore(A), Wait(2000),
    ]),
    ("plot: a seat goes back to its former holder", &[
        Lose(ALL, B, News), Replace(B), AwaitWhole, Write, Lose(ALL, ALL, Maps), Replace(N),
        Cut(C, ALL), Write, Kill(A), Empty(A), Heal, Start(A), Wait(3000),
    ]),
    ("plot: an old disk during a drain", &[
        BackUp(A), Drain, Wait(1500), Cut(C, ALL), Write, Restore(A), Heal, Wait(3000),
    ]),
];

/// Those of `--recoveries`.
#[rustfmt::skip]
const DISASTERS: [(&str, &[Act]); 23] = [
    ("plot: a sound cluster is recovered", &[
        Write, Recover, Write, Recover, Kill(ALL), Start(ALL), Wait(3000),
    ]),
    ("plot: two disks are lost, and a backup is restored afterwards", &[
        BackUp(ALL), Write, Destroy(B | C), Wait(500), Recover, AwaitWhole, Write, Cut(C, ALL), Write,
        Kill(A), Restore(A), Heal, Start(A), Wait(3000),
    ]),
    ("plot: three disks are lost", &[
        Write, Destroy(A | B | C), Wait(500), Recover, Wait(12_000), Write,
    ]),
    ("plot: the last disk had fallen behind", &[
        Cut(A, ALL), Write, Wait(2000), Write, Kill(B | C), Heal, Recover, Wait(12_000), Write, Kill(A),
        Start(B | C), Wait(2000), Start(A), Wait(3000),
    ]),
    ("plot: the last disk is a backup", &[
        Wait(2000), BackUp(A), Write, Wait(4000), Kill(B | C), Restore(A), Wait(500), Recover,
        Wait(12_000), Write,
    ]),
    ("plot: a power cut, and one machine is gone", &[
        Write, Kill(ALL), Start(ALL & !C), Wait(3000), Recover, Wait(12_000), Write, Start(C), Wait(2000),
    ]),
    ("plot: both survivors restart", &[
        Kill(C), AwaitStage(Excluded), BackUp(ALL), Write, Kill(A | B), Start(A | B), Wait(2000), Recover,
        AwaitJoin(A | B), Write, Kill(ALL), Restore(A), RestartRouters, Start(A | C), Wait(5000),
    ]),
    ("plot: two servers are given up while they are cut off", &[
        Write, Cut(B | C, A | REST), Wait(3500), Recover, Wait(6000), RestartRouters, Wait(7000), Heal,
        Wait(3000),
    ]),
    ("plot: a cell is given up while it is cut off", &[
        Write, Cut(A | B | C, REST), Wait(3500), Recover, Wait(13_000), Heal, Wait(3000),
    ]),
    ("plot: a router is cut off with two servers that are given up", &[
        Write, Cut(B | C, A | REST), Wait(3500), Strand(B | C), Recover, Wait(14_000), Heal, Wait(3000),
    ]),
    ("plot: a router is cut off with a cell that is given up", &[
        Write, Cut(A | B | C, REST), Wait(3500), Strand(A | B | C), Recover, Wait(14_000), Heal, Wait(3000),
    ]),
    ("plot: two servers are given up while they are paused", &[
        Write, Stall(A | B), Wait(3000), Recover, Cut(A | B, C | REST), Wait(15_000), Heal, Wait(2000),
    ]),
    ("plot: a cell is given up while it is paused", &[
        Write, Stall(A | B | C), Wait(3000), Recover, Cut(A | B | C, REST), Wait(15_000), Heal, Wait(2000),
    ]),
    ("plot: a router is frozen with a cell that is given up", &[
        Write, FreezeRouter(26_000), Freeze(A | B | C, 26_000), Wait(11_000), Recover, Cut(A | B | C, REST),
        Wait(10_000), Strand(A | B | C), Wait(6000), Heal, Wait(2000),
    ]),
    ("plot: a router is frozen with a cell that is given up before the floors have risen", &[
        Write, FreezeRouter(24_000), Freeze(A | B | C, 24_000), Wait(9000), Recover, Cut(A | B | C, REST),
        Wait(10_000), Strand(A | B | C), Wait(6000), Heal, Wait(2000),
    ]),
    WAKING,
    ("plot: a router withdraws, and wakes beside a cell that was given up", &[
        Write, WithdrawRouter, Wait(300), FreezeRouter(19_000), Freeze(A | B | C, 19_000), Wait(3500), Recover,
        Cut(A | B | C, REST), Wait(10_000), Strand(A | B | C), Wait(7000), Heal, Wait(2000),
    ]),
    ("plot: a frozen router misses an added cell and a recovery", &[
        Write, FreezeRouter(26_000), AddCell, Wait(7000), Freeze(A | B | C, 19_000), Wait(3500), Recover,
        Cut(A | B | C, REST), Wait(10_000), Strand(A | B | C), Wait(7000), Heal, Wait(2000),
    ]),
    ("plot: a lost cell boots first, and others have backups", &[
        BackUp(ALL), Write, Kill(A | B | C), Recover, Wait(12_000), Kill(ALL), Restore(REST),
        RestartRouters, Start(A | B | C), Wait(1000), Start(ALL), Wait(6000),
    ]),
    ("plot: a cell is lost during a drain", &[
        Drain, Wait(500), Kill(A | B | C), Recover, Wait(2000), Kill(REST), Start(REST), Wait(6000),
    ]),
    ("plot: two recoveries during a drain", &[
        Drain, Wait(700), Destroy(B | C), Wait(300), Recover, AwaitWhole, Write, Destroy(A | C), Wait(300),
        Recover, AwaitWhole, Write,
    ]),
    ("plot: a recovery while a seat moves", &[
        Lose(ALL, ALL, Maps), Replace(B), Cut(C, ALL), Write, Kill(A), Heal, Recover, Write, Start(ALL),
        Wait(3000),
    ]),
    ("plot: a disaster during a mend", &[
        Cut(A, ALL), Write, Kill(B | C), Heal, Recover, Wait(3000), Kill(A), Start(B), Recover,
        Wait(12_000), Write,
    ]),
];

/// That of `--wakings`. Among all disasters, only about one seed in 200 draws enough cells, the right one, and this.
#[rustfmt::skip]
const WAKING: (&str, &[Act]) = ("plot: a forgotten router wakes beside a cell that was given up", &[
    Write, FreezeRouter(28_000), Wait(9000), Freeze(A | B | C, 19_000), Wait(3500), Recover,
    Cut(A | B | C, REST), Wait(10_000), Strand(A | B | C), Wait(7000), Heal, Wait(2000),
]);

pub(super) fn waking(random: &mut SmallRng) -> (&'static str, Vec<Act>) {
    (WAKING.0, retold(WAKING.1, random))
}

/// Those of `--tails`. In bug 512's, the item goes elsewhere while its first target still has it staged.
#[rustfmt::skip]
const TAIL: &[Act] = &[
    Write, Cut(A, B | C), Move(A), Wait(300), Kill(A), Heal, Lose(B | C, ALL, Cancellations), Wait(2500),
    Move(B | C), Wait(1500), Destroy(B | C), Start(A), Heal, Wait(500), Recover, Wait(12_000), Write,
];

/// In bug 518's it stays, and that target drops it.
#[rustfmt::skip]
const CANCELLED_TAIL: &[Act] = &[
    Write, Wait(3000), Cut(A, B | C), Move(A), Wait(300), Kill(A), Heal, Wait(3000), Destroy(B | C), Start(A),
    Wait(500), Recover, Wait(12_000), Write,
];

pub(super) fn tail(random: &mut SmallRng) -> (&'static str, Vec<Act>) {
    let story = pick(random, &[TAIL, CANCELLED_TAIL]);
    ("plot: the last disk ends in a release that was never committed", retold(story, random))
}

/// A plot's name, and its acts.
pub(super) fn choose(random: &mut SmallRng, is_disaster: bool) -> (&'static str, Vec<Act>) {
    if is_disaster {
        let (name, story) = pick(random, &DISASTERS);
        return (name, retold(story, random));
    }
    if random.random_bool(0.15) {
        let acts = (0..random.random_range(8..24)).map(|_| any_act(random));
        return ("plot: random acts", [BackUp(ALL)].into_iter().chain(acts).collect());
    }
    let (name, story) = pick(random, &STORIES);
    (name, retold(story, random))
}

fn retold(story: &[Act], random: &mut SmallRng) -> Vec<Act> {
    let odds = pick(random, &[0.0, 0.03, 0.08, 0.2]);
    let mut acts = Vec::new();
    for &act in story {
        if random.random_bool(odds) {
            acts.push(any_act(random));
        }
        if random.random_bool(odds) {
            acts.push(any_wait(random));
        }
        acts.push(if random.random_bool(2.0 * odds) { varied(act, random) } else { act });
        let count = acts.len();
        if count >= 2 && random.random_bool(odds / 2.0) {
            acts.swap(count - 2, count - 1);
        }
        acts.pop_if(|_| random.random_bool(odds / 2.0));
    }
    acts
}

/// Nearly the same act.
fn varied(act: Act, random: &mut SmallRng) -> Act {
    let one = any_player(random);
    match act {
        Restore(roles) => pick(random, &[Empty(roles), Restore(one)]),
        Empty(roles) => pick(random, &[Restore(roles), Empty(one)]),
        Kill(roles) => pick(random, &[Kill(roles ^ one), Cut(roles, ALL), Pause(roles)]),
        Start(roles) => Start(roles ^ one),
        Cut(from, to) => {
            pick(random, &[Lose(from, to, Any), Lose(to, from, Any), Cut(from, to ^ one)])
        }
        Lose(from, to, kind) => pick(random, &[Hold(from, to, kind), Lose(from, to ^ one, kind)]),
        AwaitStage(_) => AwaitStage(pick(random, &[Excluding, Excluded, Readmitting])),
        AwaitWhole | AwaitJoin(_) | AwaitNews(_) | Wait(_) => any_wait(random),
        other => other,
    }
}

fn any_player(random: &mut SmallRng) -> Roles {
    pick(random, &[A, A, B, B, C, C, N, N, STAND_IN])
}

fn any_wait(random: &mut SmallRng) -> Act {
    let millis = pick(random, &[5, 50, 700, 2000]);
    let (stage, one) = (pick(random, &[Excluding, Excluded, Readmitting]), any_player(random));
    let wait = Wait(random.random_range(0..=millis));
    pick(
        random,
        &[
            wait,
            wait,
            wait,
            Write,
            Write,
            AwaitStage(stage),
            AwaitJoin(one),
            AwaitNews(one),
            AwaitWhole,
        ],
    )
}

fn any_act(random: &mut SmallRng) -> Act {
    let (one, other, some) = (any_player(random), any_player(random), random.random_range(1..=ALL));
    let kind = pick(random, &[Any, Any, Maps, News, Hellos, Welcomes]);
    let wait = any_wait(random);
    #[rustfmt::skip]
    let acts = [
        wait, wait, wait, wait, wait, wait, Kill(one), Kill(some), Start(one), Start(some), Start(ALL),
        Pause(one), BackUp(some), Restore(one), Restore(one), Empty(one), Empty(one), Cut(one, ALL),
        Cut(one, other), Cut(some, ALL & !some), Lose(some, one, kind), Lose(one, some, kind),
        Hold(some, one, kind), Record(ALL, ALL, kind), Heal, Heal, Heal, Release, Replace(one),
        Replace(one), Replace(other), Drain, StartStandIn(one), RestartRouters,
    ];
    pick(random, &acts)
}
