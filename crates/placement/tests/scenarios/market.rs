//! Who gets the permits.

use std::time::Duration;

use huddle_placement::{Bid, Market, Supply};
use huddle_wire::policy::{Demand, Queue, Worth};
use huddle_wire::{CellId, Settings, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

fn demand(bids: &[(u8, u32)]) -> Demand {
    let bids: Vec<_> = bids.iter().map(|&(worth, count)| (Worth(worth), count)).collect();
    Demand { permits: bids.iter().map(|bid| bid.1).sum(), bids, ..Demand::default() }
}

/// Each cell's grant in the round after an idle while. A cell is its demand and its needs.
fn grants(free_permits: u64, cells: &[(Demand, u32)]) -> Vec<u32> {
    let supply = Supply { free_permits, settings: &Settings::default() };
    let bids = (0..).map(CellId).zip(cells).map(|(cell, (demand, permits_needed))| Bid {
        cell,
        open: true,
        demand,
        permits_needed: *permits_needed,
        fresh: true,
    });
    let mut market = Market::default();
    market.round(Time::ZERO, supply, &[]);
    let round = market.round(Time::ZERO + Duration::from_secs(2), supply, &Vec::from_iter(bids));
    let mut grants = vec![0; cells.len()];
    round.grants.iter().for_each(|&(cell, count)| grants[usize::from(cell.0)] += count);
    grants
}

#[test]
fn a_short_budget_goes_to_the_best_bids_whichever_cell_makes_them() {
    let cells =
        [(demand(&[(90, 5), (10, 50)]), 0), (demand(&[(50, 50)]), 0), (demand(&[(80, 5)]), 0)];
    assert_eq!(grants(30, &cells), [5, 20, 5]);
}

#[test]
fn moves_that_no_ledger_chose_come_first() {
    assert_eq!(grants(30, &[(demand(&[(200, 50)]), 0), (demand(&[]), 25)]), [5, 25]);
}

#[test]
fn a_plentiful_budget_meets_every_bid_and_gives_nothing_unasked() {
    let grants = grants(10_000, &[(demand(&[(1, 3000)]), 0), (demand(&[]), 0)]);
    assert!(grants[0] >= 3000 && grants[1] == 0, "{grants:?}");
}

#[test]
fn no_report_however_wild_wins_more_than_is_free() {
    let mut random = SmallRng::seed_from_u64(1);
    let (mut market, settings) = (Market::default(), Settings::default());
    let wild = |random: &mut SmallRng| {
        let mut count = || random.random::<u32>() >> random.random_range(0..32);
        let [a, b, c, d, e, f] = [(); 6].map(|()| count());
        Demand {
            bids: vec![(Worth(a as u8), b), (Worth(c as u8), d)],
            queues: vec![Queue { target: CellId(e as u16), items: f as u16, best: Worth(a as u8) }],
            reads_per_second: f32::from_bits(random.random()),
            fates: vec![(a as u16, b as u16); c as usize % 20],
            trials: (f32::from_bits(random.random()), f32::from_bits(random.random())),
            ..Demand::default()
        }
    };
    for round in 0..20_000 {
        let demands = [(); 4].map(|()| wild(&mut random));
        let bids = (0..).map(CellId).zip(&demands).map(|(cell, demand)| Bid {
            cell,
            open: random.random(),
            demand,
            permits_needed: random.random_range(0..50),
            fresh: random.random(),
        });
        let bids: Vec<_> = bids.collect();
        let free_permits = u64::from(random.random::<u32>() >> random.random_range(0..32));
        let now = Time::ZERO + Duration::from_millis(200) * round;
        let round = market.round(now, Supply { free_permits, settings: &settings }, &bids);
        assert!(round.grants.iter().map(|grant| u64::from(grant.1)).sum::<u64>() <= free_permits);
        assert!(round.outlook.cells.iter().all(|cell| cell.space_price.is_finite()));
    }
}
