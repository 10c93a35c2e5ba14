//! The wide mode: disks go bad beside replacements and drains, former members come back,
//! a second machine takes a server's id, and clocks restart.
//!
//! Each of those needs five or ten steps in the right order to do harm, which random faults never
//! line up. So a run also plays one or two `plots` on one group, act by act (`acts`), while the
//! usual faults may go on. `bad_disks` decides which disk may go bad. Some plots are disasters, which
//! end in `recoveries`.

mod acts;
mod bad_disks;
mod filters;
mod lasting_waits;
mod plots;
mod recoveries;
mod revivals;
mod stand_in;
mod tools;
mod two_bad_disks;

use std::time::Duration;

use huddle_base::probe;
use huddle_wire::{Group, ServerId};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};

use self::bad_disks::BadDisks;
use self::filters::Filters;
use self::plots::{A, B, C, N, REST, Roles, STAND_IN};
use self::recoveries::Operator;
use self::revivals::Revivals;
use self::stand_in::StandIn;
use self::tools::Calls;
use crate::Options;
use crate::checks::Checked;
use crate::checks::entries::Entries;
use crate::checks::survival::groups;
use crate::faults::Fault;
use crate::scenario::{Scenario, pick};
use crate::world::{MILLISECOND, Micros, SECOND, World};

/// How long a plot waits for its group to be whole.
const WHOLE_WITHIN: Micros = 6 * SECOND;

/// What the wide mode keeps beside the world.
#[derive(Default)]
pub(crate) struct Wide {
    pub entries: Entries,
    /// The names of the plots so far.
    pub played: Vec<&'static str>,
    /// Whether most of its plots are disasters.
    pub has_disasters: bool,
    /// Whether they all salvage a deposed leader's disk.
    has_tails: bool,
    /// Or whether they all wake a forgotten router.
    has_wakings: bool,
    operator: Operator,
    calls: Calls,
    bad_disks: BadDisks,
    filters: Filters,
    revivals: Revivals,
    stand_in: Option<StandIn>,
    /// When the plots' long freezes are over.
    thaws_at: Micros,
    /// Of the plot that is being played.
    cast: Option<Cast>,
}

/// Who plays in a plot.
#[derive(Clone, Copy, Debug)]
struct Cast {
    group: Group,
    /// The holders when the plot began: `A`, `B` and `C`.
    holders: [usize; 3],
    /// The latest server to which the plot had a seat given: `N`.
    successor: Option<usize>,
}

impl Wide {
    /// Changes a scenario into a wide one: smaller, so that faults meet, and with spares.
    pub fn plan(scenario: &mut Scenario, random: &mut SmallRng, options: Options) -> Self {
        let cells =
            pick(random, if options.recoveries { &[1, 2, 3, 3, 4] } else { &[1, 2, 2, 2, 3] });
        let cells = if options.tails || options.wakings { cells.max(3) } else { cells };
        scenario.founders = 3 * cells;
        if cells == 1 || random.random_bool(0.7) {
            scenario.hosts = [0, 1, 2];
        }
        scenario.spares = pick(random, &[1, 2, 2, 3]);
        scenario.keys = scenario.keys.min(10);
        scenario.settings.capacity_bytes = pick(random, &[4000, 1 << 20]);
        scenario.fault_phase = 12 * SECOND;
        scenario.operation_gap = pick(random, &[40, 100]) * MILLISECOND;
        scenario.move_gap = pick(random, &[400, 2000]) * MILLISECOND;
        scenario.fault_gap = pick(random, &[1500, 4000]) * MILLISECOND;
        scenario.write_odds = pick(random, &[0.4, 0.7]);
        scenario.replaces = random.random_bool(0.3);
        scenario.timing.exclude_after =
            Duration::from_millis(pick(random, &[300, 1500, 1500, 6000]));
        (scenario.has_founding_faults, scenario.empties_first_hosts) = (false, false);
        scenario.faults = Fault::ALL.to_vec();
        scenario.faults.retain(|fault| {
            random.random() && !matches!(fault, Fault::ForeignDisk | Fault::InitAgain)
        });
        // Other faults often spoil a plot's aim.
        if random.random() {
            (scenario.faults, scenario.move_crash_odds) = (Vec::new(), 0.0);
            (scenario.replaces, scenario.reshapes) = (false, false);
        }
        Self {
            has_disasters: options.recoveries,
            has_tails: options.tails,
            has_wakings: options.wakings,
            ..Self::default()
        }
    }
}

impl World {
    fn wide(&self) -> &Wide {
        self.wide.as_ref().expect("only the wide mode gets here")
    }

    fn wide_mut(&mut self) -> &mut Wide {
        self.wide.as_mut().expect("only the wide mode gets here")
    }

    fn cast(&self) -> Cast {
        self.wide().cast.expect("a plot is being played")
    }

    /// The fault phase of a wide run.
    pub fn play_plots(&mut self) -> Checked {
        self.run_for(2 * SECOND)?;
        for _ in 0..pick(&mut self.random, &[1, 1, 2]) {
            let Some(cast) = self.choose_cast()? else { continue };
            self.wide_mut().cast = Some(cast);
            // The usual plots also follow a recovery, and come before one.
            let is_disaster = self.wide().has_disasters && self.random.random_bool(0.75);
            let (name, acts) = match is_disaster {
                true if self.wide().has_tails => plots::tail(&mut self.random),
                true if self.wide().has_wakings => plots::waking(&mut self.random),
                _ => plots::choose(&mut self.random, is_disaster),
            };
            probe::hit(name);
            self.wide_mut().played.push(name);
            self.note(format_args!("{name}, with {cast:?}"));
            acts.into_iter().try_for_each(|act| self.play(act))?;
            self.end_plot()?;
            if self.has_revival() {
                break;
            }
        }
        Ok(())
    }

    /// Picks a group, and gives it some time to become whole.
    fn choose_cast(&mut self) -> Checked<Option<Cast>> {
        let Some(map) = self.newest_map() else { return Ok(None) };
        let all = Vec::from_iter(groups(&map).map(|(group, _)| group));
        // The last cell seldom hosts the coordinator, so news can be kept from it.
        let last_cell = all[all.len().saturating_sub(2)];
        let any = *all.choose(&mut self.random).expect("there is a coordinator");
        let group = pick(&mut self.random, &[last_cell, any]);
        let group = if self.wide().has_wakings { last_cell } else { group };
        self.run_until(WHOLE_WITHIN, |world| world.is_whole(group))?;
        let Some(mut holders) = self.holders_of(group) else { return Ok(None) };
        holders.shuffle(&mut self.random);
        if self.random.random() || self.wide().has_tails {
            holders.sort_by_key(|&it| !self.replica(it, group).is_some_and(|it| it.leads()));
        }
        Ok(Some(Cast { group, holders, successor: None }))
    }

    fn holders_of(&self, group: Group) -> Option<[usize; 3]> {
        Some(self.newest_map()?.seats(group)?.servers.map(|id| id.0 as usize))
    }

    fn has_led(&self, group: Group) -> bool {
        self.nodes().any(|(it, _)| self.replica(it, group).is_some_and(|it| it.leads()))
    }

    /// Whether all three holders have caught up in the latest seats, and count.
    fn is_whole(&self, group: Group) -> bool {
        let Some(seats) = self.newest_map().and_then(|map| map.seats(group)) else { return false };
        seats.servers.into_iter().all(|ServerId(id)| {
            let now = self.servers[id as usize].clock.read(self.now);
            self.replica(id as usize, group).is_some_and(|it| {
                it.seats() == seats && it.is_caught_up(now) && it.exclusions().next().is_none()
            })
        })
    }

    /// The roles that a machine plays.
    fn roles_of(&self, machine: usize) -> Roles {
        let Some(cast) = self.wide().cast else { return REST };
        let players = cast.holders.map(Some).into_iter().chain([cast.successor, self.stand_in()]);
        let played = players.zip([A, B, C, N, STAND_IN]).filter(|(it, _)| *it == Some(machine));
        played.map(|(_, role)| role).reduce(|all, role| all | role).unwrap_or(REST)
    }

    /// The machines that play any of these roles.
    fn players(&self, roles: Roles) -> Vec<usize> {
        let exists = |&it: &usize| it < self.scenario.servers() || self.stand_in() == Some(it);
        let machines = (0..self.servers.len()).filter(exists);
        machines.filter(|&it| self.roles_of(it) & roles != 0).collect()
    }

    /// Runs until `is_done`, looking about once for each message or sync, or until `span` is over.
    fn run_until(&mut self, span: Micros, is_done: impl Fn(&Self) -> bool) -> Checked {
        let deadline = self.now + span;
        let gap = self.scenario.latency_max.max(self.scenario.sync_max / 4).max(MILLISECOND);
        while self.now < deadline && !is_done(self) {
            self.run_for(gap)?;
        }
        Ok(())
    }
}
