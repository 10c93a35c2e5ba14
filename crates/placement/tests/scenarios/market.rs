//! Who gets the permits.

use std::time::Duration;

use huddle_base::Time;
use huddle_placement::{Bid, MOVE_PRICE_DEFAULT_VISITS, Market, Supply};
use huddle_wire::policy::{Demand, Gain, HoldoutCount, LoadReport, Queue, SurvivalCount, Traffic};
use huddle_wire::{CellId, Settings};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

fn demand(bids: &[(u8, u32)]) -> Demand {
    let bids: Vec<_> = bids.iter().map(|&(worth, count)| (Gain(worth), count)).collect();
    Demand { permits: bids.iter().map(|bid| bid.1).sum(), bids, ..Demand::default() }
}

fn supply(free_permits: u64, settings: &Settings) -> Supply<'_> {
    Supply {
        free_permits,
        returned_permits: 0,
        move_price: MOVE_PRICE_DEFAULT_VISITS,
        copy_price: huddle_wire::bundles::COPY_PRICE,
        settings,
    }
}

/// Each cell's grant in the round after an idle while. A cell is its demand and its needs.
fn grants(free_permits: u64, cells: &[(Demand, u32)]) -> Vec<u32> {
    let settings = Settings::default();
    let supply = supply(free_permits, &settings);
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
    let grants = grants(10_000, &[(demand(&[(1, 1500)]), 0), (demand(&[]), 0)]);
    assert!(grants[0] >= 1500 && grants[1] == 0, "{grants:?}");
}

#[test]
fn no_report_however_wild_wins_more_than_is_free() {
    let mut random = SmallRng::seed_from_u64(1);
    let (mut market, settings) = (Market::default(), Settings::default());
    let wild = |random: &mut SmallRng| {
        let mut count = || random.random::<u32>() >> random.random_range(0..32);
        let [a, b, c, d, e, f] = [(); 6].map(|()| count());
        let mut float = || f32::from_bits(random.random());
        Demand {
            bids: vec![(Gain(a as u8), b), (Gain(c as u8), d)],
            queues: vec![Queue {
                target: CellId(e as u16),
                items: f as u16,
                visits_per_second: f32::from_bits(a),
            }],
            reads_per_second: float(),
            load: LoadReport {
                expected: float(),
                average: float(),
                recent: float(),
                utilization: float(),
                invites_bursts: true,
            },
            survival: vec![
                SurvivalCount { bin: a as u16 % 2000, reads: b, ends: d as i16 };
                c as usize % 20
            ],
            holdout: HoldoutCount { predicted_visits: float(), gained_visits: float() },
            traffic: Traffic { visits: e, visits_if_hashed: float(), scattered_items: f },
            ..Demand::default()
        }
    };
    for round in 0..20_000 {
        let demands = [(); 4].map(|()| wild(&mut random));
        demands.iter().for_each(|demand| market.record(demand));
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
        let round = market.round(
            now,
            Supply {
                move_price: f32::from_bits(random.random()),
                ..supply(free_permits, &settings)
            },
            &bids,
        );
        assert!(round.grants.iter().map(|grant| u64::from(grant.1)).sum::<u64>() <= free_permits);
        assert!(round.prices.cells.iter().all(|cell| cell.space_price.is_finite()));
    }
}

#[test]
fn a_budget_is_spent_evenly_through_the_minute() {
    let (mut market, settings) =
        (Market::default(), Settings { move_budget: 3000.into(), ..Settings::default() });
    let (greedy, mut free) = (demand(&[(100, 400)]), settings.move_budget.items(0));
    let bids =
        [Bid { cell: CellId(0), open: true, demand: &greedy, permits_needed: 0, fresh: true }];
    let mut by_ten_seconds = [0; 6];
    for tick in 0..300 {
        let round = market.round(
            Time::ZERO + Duration::from_millis(200) * tick,
            supply(free, &settings),
            &bids,
        );
        let granted: u64 = round.grants.iter().map(|grant| u64::from(grant.1)).sum();
        by_ten_seconds[tick as usize / 50] += granted;
        free -= granted;
    }
    assert!(
        by_ten_seconds.iter().all(|permits| (450..550).contains(permits)),
        "{by_ten_seconds:?}"
    );
}

#[test]
fn orders_slow_the_other_moves_so_that_the_budget_lasts_the_minute() {
    let (mut market, settings) =
        (Market::default(), Settings { move_budget: 3000.into(), ..Settings::default() });
    let (greedy, mut free) = (demand(&[(100, 400)]), settings.move_budget.items(0));
    let bids =
        [Bid { cell: CellId(0), open: true, demand: &greedy, permits_needed: 5, fresh: true }];
    for tick in 0..300 {
        let now = Time::ZERO + Duration::from_millis(200) * tick;
        let round = market.round(now, supply(free, &settings), &bids);
        free -= round.grants.iter().map(|grant| u64::from(grant.1)).sum::<u64>();
    }
    assert!((1..300).contains(&free), "{free} are left");
}
