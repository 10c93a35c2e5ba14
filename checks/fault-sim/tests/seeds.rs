//! The fault simulation as a test: it finds nothing wrong, it reaches the rare paths, it replays,
//! and it does find each planted bug.

use huddle_base::planted::Bug;
use huddle_fault_sim::{Options, Promise, Tally, Workload, run_all};

const SEEDS: u64 = 2000;
const DEATH_SEEDS: u64 = 500;
const WIDE_SEEDS: u64 = 800;
const RECOVERY_SEEDS: u64 = 400;
const COMMAND_SEEDS: u64 = 500;

fn run(seeds: u64, options: Options) -> Tally {
    run_all(0..seeds, threads(), options)
}

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

#[test]
#[ignore = "long"]
fn every_promise_holds_and_the_rare_paths_run() {
    let tally = run(SEEDS, Options::default());
    assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
    let steps = ["Offer", "Stage", "Release", "Cancel", "Settle", "Repoint", "Close"];
    let crashes = steps.map(|step| format!("sim: a crash at {step}"));
    let others = [
        "sim: an empty disk",
        "sim: an old disk",
        "sim: a foreign disk",
        "sim: a crash on taking init's id",
        "sim: a crash on becoming a member",
        "sim: a host was emptied during the founding",
        "sim: init was run again",
        "sim: the first hosts were emptied",
        "init: passed on the id that a host had",
        "node: an empty server was invited",
        "node: ignored a server of another cluster",
        "cell: a changed item stayed",
        "cell: a request for an offer that has ended was cancelled",
        "cell: a new leader resumed a staged move",
        "cell: an offer was given up",
        "cell: a new leader resumed a move",
        "cell: a home ignored an old pointer",
        "cell: adopted on a writer's proof",
        "cell: served on a reader's proof",
        "cell: an offer was invited",
        "cell: an ask found no room",
        "cell: a missing key kept its place",
        "cell: payload found no room",
        "cell: a write found no room",
        "cell: it became the home of more slots",
        "cell: a follower sent a reader to the leader",
        "cell: a copy was revoked",
        "cell: a copy was refilled",
        "cell: a change waited for a revocation",
        "cell: revocations went out in a batch",
        "cell: a session was fenced",
        "node: a repeated write was ignored",
        "cell: a read that had waited too long was refused",
        "coordinator: promised a lower capacity",
        "coordinator: gave up a lower capacity",
        "coordinator: a lower budget waited for permits",
        "coordinator: a seat is to move to spread a cell",
        "coordinator: moved one of its seats to another domain",
        "replica: a successor takes its seat with a copy",
        "node: the coordinator hears a server by way of a host",
        "node: lost a seat in a cell",
        "node: a relay turned to another replica",
        "router: lost its relay",
        "replica: a key that a transfer has passed is sent again",
        "replica: a late follower is asked what it holds",
        "replica: a peer vouches for a read without a lease",
        "cell: a read waited for a pending write",
        "replica: a silent peer is excluded",
        "replica: an excluded peer is readmitted",
        "replica: it rejoins without an excluded peer's answer",
        "replica: it relies on the disk of its seat's former holder",
        "replica: it answers a hello though its disk hangs",
        "cell: a leader that a router can't reach hands over",
        "router: gave up a write to a former leader",
        "router: a request never left",
        "router: refused a query that had waited",
        "sim: a surge was survived",
        "holder: its session had been fenced",
        "router: gave up a hint for every item",
        "router: followed the signs of a gathered set",
        "router: had missed some signs",
        "holder: a copy was granted again by its version",
    ];
    for probe in crashes.iter().map(String::as_str).chain(others) {
        assert!(tally.probes.contains_key(probe) || !cfg!(debug_assertions), "never ran: {probe}");
    }
}

#[test]
#[ignore = "long"]
fn hashes_counters_expiries_and_scans_keep_every_promise_while_clocks_jump() {
    let tally = run(COMMAND_SEEDS, Options { workload: Workload::Commands, ..Options::default() });
    assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
    let probes = [
        "sim: a clock was set back",
        "sim: a scan ended",
        "cell: an item expired",
        "cell: a placeholder expired",
        "cell: a read waited for an item to expire",
        "cell: a copy was revoked before its expiry",
        "cell: it became the home of more slots",
        "cell: a write found no room",
        "router: a commit's outcome is unknown",
        "redis: a commit was cut at a step that was refused",
        "sim: a command was held back for a write of unknown outcome",
    ];
    for probe in probes {
        assert!(tally.probes.contains_key(probe) || !cfg!(debug_assertions), "never ran: {probe}");
    }
}

#[test]
#[ignore = "long"]
fn reads_on_other_threads_keep_every_promise() {
    for (seeds, workload) in [(400, Workload::Strings), (100, Workload::Commands)] {
        let tally = run(seeds, Options { workload, reading_threads: true, ..Options::default() });
        assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
        for probe in [
            "cell: a reader answered",
            "cell: a follower sent a reader to the leader",
            "sim: a reading thread left a read to the node",
            "sim: a reading thread answered while the node stood still",
        ] {
            let ran = tally.probes.contains_key(probe);
            assert!(ran || !cfg!(debug_assertions), "never ran: {probe}");
        }
    }
}

#[test]
#[ignore = "long"]
fn reads_from_bundles_keep_every_promise() {
    for (seeds, workload) in [(600, Workload::Strings), (200, Workload::Commands)] {
        let tally = run(seeds, Options { workload, bundles: true, ..Options::default() });
        assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
        for probe in [
            "bundles: answered from a copy",
            "bundles: a copy was revoked",
            "bundles: a copy was turned down",
            "bundles: a read waited for a new value",
            "holder: ignored a message for an earlier incarnation",
            "holder: a grant came too late",
            "router: a key went on from a holder",
        ] {
            let ran = tally.probes.contains_key(probe);
            assert!(ran || !cfg!(debug_assertions), "never ran: {probe}");
        }
    }
}

#[test]
#[ignore = "long"]
fn beside_a_server_that_dies_for_good_every_group_serves_or_is_in_a_wait_that_is_promised() {
    let tally = run(DEATH_SEEDS, Options { death: true, ..Options::default() });
    assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
    for probe in [
        "sim: a death at any instant",
        "sim: a death during a copy",
        "sim: a death while a seat moves",
        "sim: a death during a drain",
        "sim: every group serves beside a dead server",
        "sim: a restart waits for a dead server",
        "sim: two restarts wait for a dead server",
        "replica: it relies on an answer from before it asked again",
        "replica: it relies on the disk of its seat's former holder",
    ] {
        assert!(tally.probes.contains_key(probe) || !cfg!(debug_assertions), "never ran: {probe}");
    }
}

#[test]
#[ignore = "long"]
fn no_write_is_lost_when_disks_go_bad_beside_replacements_and_stand_ins() {
    let tally = run(WIDE_SEEDS, Options { wide: true, ..Options::default() });
    assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
    for probe in [
        "sim: an empty disk while a seat moves",
        "sim: an old disk while a seat moves",
        "sim: a former member was emptied",
        "sim: a stand-in at another address",
        "sim: a stand-in at the same address",
        "sim: a kept message was released",
        "sim: two disks were emptied at once",
        "sim: two disks were restored at once",
        "node: an empty host asks for a later map",
        "replica: an empty disk gives no answer yet",
        "replica: it relies on the disk of its seat's former holder",
        "replica: it has been left behind, and rejoins",
    ] {
        assert!(tally.probes.contains_key(probe) || !cfg!(debug_assertions), "never ran: {probe}");
    }
}

#[test]
#[ignore = "long"]
fn a_recovery_loses_only_what_its_plan_printed_and_no_old_value_is_read_after_it() {
    let tally = run(RECOVERY_SEEDS, Options { wide: true, recoveries: true, ..Options::default() });
    assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
    for probe in [
        "sim: a cell was whole",
        "sim: a recovery kept a confirmed user",
        "sim: a recovery kept a confirmed setting",
        "sim: a confirmed setting was judged against a power cut",
        "sim: a cell was salvaged",
        "sim: a cell was lost",
        "sim: a key may have gone back in time",
        "sim: a key may have been lost with its cell",
        "sim: two recoveries ran at once",
        "sim: a recovery died while it surveyed",
        "sim: a recovery died while it locked",
        "sim: a recovery died while it committed",
        "sim: a recovery needed another machine",
        "sim: the operator switched the silent servers off",
        "recover: finishes a plan that an earlier run had committed",
        "node: it was left behind",
    ] {
        assert!(tally.probes.contains_key(probe) || !cfg!(debug_assertions), "never ran: {probe}");
    }
}

fn tails() -> Options {
    Options { wide: true, recoveries: true, tails: true, ..Options::default() }
}

#[test]
#[ignore = "long"]
fn a_release_that_only_a_salvaged_disk_has_loses_nothing() {
    let tally = run(RECOVERY_SEEDS, tails());
    assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
    assert!(tally.probes.contains_key("cell: took a move back") || !cfg!(debug_assertions));
}

#[test]
#[cfg(debug_assertions)]
#[ignore = "long"]
fn trusting_such_a_release_or_dropping_its_values_is_caught() {
    for bug in [Bug::TrustSalvagedRelease, Bug::DropSalvagedRelease] {
        let planted = Options { bug: Some(bug), ..tails() };
        let mut batches = (0..RECOVERY_SEEDS).step_by(32).map(|it| it..it + 32);
        assert!(
            batches.any(|it| !run_all(it, threads(), planted).violations.is_empty()),
            "{bug:?}"
        );
    }
}

#[test]
#[ignore = "long"]
fn machines_that_are_given_up_while_they_are_frozen_give_no_old_value() {
    let options = Options { wide: true, recoveries: true, freezes: true, ..Options::default() };
    let tally = run(RECOVERY_SEEDS / 2, options);
    assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
}

#[test]
#[ignore = "long"]
fn machines_that_are_paused_with_their_clocks_give_no_old_value() {
    for (seeds, workload, bundles) in [
        (300, Workload::Strings, false),
        (300, Workload::Strings, true),
        (150, Workload::Scripts, true),
    ] {
        let tally = run(seeds, Options { workload, bundles, freezes: true, ..Options::default() });
        assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
        let probes = [
            "sim: a server froze",
            "sim: a router froze",
            "sim: a server and a router froze",
            "sim: many froze together",
        ];
        for probe in probes.into_iter().chain(bundles.then_some("sim: a holder froze with copies"))
        {
            let ran = tally.probes.contains_key(probe);
            assert!(ran || !cfg!(debug_assertions), "never ran: {probe}");
        }
    }
}

#[test]
#[ignore = "long"]
fn nor_do_their_reading_threads() {
    let tally = run(200, Options { reading_threads: true, freezes: true, ..Options::default() });
    assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
}

#[test]
#[ignore = "long"]
fn no_commit_takes_effect_twice_or_once_it_is_resolved_while_connections_stall() {
    let tally = run(300, Options { stalls: true, ..Options::default() });
    assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
    for probe in [
        "cell: a commit was cancelled",
        "cell: a share was settled without its router",
        "router: an unknown outcome was resolved",
        "sim: a commit of unknown outcome had taken effect",
    ] {
        assert!(tally.probes.contains_key(probe) || !cfg!(debug_assertions), "never ran: {probe}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    let commands = Options { workload: Workload::Commands, ..Options::default() };
    assert_eq!(run(20, commands), run(20, commands));
    assert_eq!(run(40, Options::default()), run(40, Options::default()));
    let wide = Options { wide: true, ..Options::default() };
    assert_eq!(run(20, wide), run(20, wide));
    let recoveries = Options { recoveries: true, ..wide };
    assert_eq!(run(10, recoveries), run(10, recoveries));
}

#[test]
#[ignore = "long"]
fn scripts_and_watched_transactions_are_atomic_and_applied_at_most_once() {
    let tally = run(COMMAND_SEEDS, Options { workload: Workload::Scripts, ..Options::default() });
    assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
    for probe in [
        "sim: a script was saved",
        "sim: a script found its item changed",
        "cell: a commit waited for a locked key",
        "sim: a watched transaction was saved",
        "sim: a watched key had changed",
        "sim: a guarded write's outcome is unknown",
    ] {
        assert!(!cfg!(debug_assertions) || tally.probes.contains_key(probe), "never: {probe}");
    }
}

#[test]
#[cfg(debug_assertions)]
#[ignore = "long"]
fn every_planted_bug_is_caught() {
    // They take out the fixes of bugs 1, 2, 4 and 9.
    const WIDE_BUGS: [Bug; 4] = [
        Bug::ForgetFormerHolder,
        Bug::TrustEmptiedServer,
        Bug::IgnoreLaterLife,
        Bug::RestartedPairGoesOn,
    ];
    const RECOVERY_BUGS: [Bug; 10] = [
        Bug::StandBelowFloor,
        Bug::RecoverPastRouters,
        Bug::ConfirmUnsavedSetting,
        Bug::RecoverWithoutSetting,
        Bug::TrustOneCell,
        Bug::AnswerAnyHistory,
        Bug::WholeFromOneDisk,
        Bug::CompleteWithoutLease,
        Bug::PlanBeforeLocks,
        Bug::NeverAskForOthersOff,
    ];
    for bug in Bug::all() {
        let freezes = matches!(
            bug,
            Bug::ReadWithoutCheck
                | Bug::WitnessWithoutBond
                | Bug::WitnessForDeposedLeader
                | Bug::ConfirmDeposedLead
                | Bug::VouchWithoutPending
                | Bug::ForgetOwnAcknowledgement
                | Bug::ReaderUsesEarlierCheck
                | Bug::AnswerAnyHistory
                | Bug::TrustOneCell
                | Bug::StandBelowFloor
                | Bug::RecoverPastRouters
        );
        let broken: &[Promise] = match bug {
            Bug::AcknowledgeBeforeSync | Bug::CountHeldAsSynced => &[Promise::Durable],
            Bug::ReadWithoutCheck
            | Bug::WitnessWithoutBond
            | Bug::WitnessForDeposedLeader
            | Bug::ConfirmDeposedLead
            | Bug::VouchWithoutPending
            | Bug::ForgetOwnAcknowledgement
            | Bug::ReaderUsesEarlierCheck
            | Bug::ReleaseChangedItem
            | Bug::OmitKey
            | Bug::VouchForShorterLog
            | Bug::ReadPastPendingWrite
            | Bug::PublishAfterSending
            | Bug::BundleKeepsRevoked
            | Bug::ForgetRefill
            | Bug::SkipRevocation => &[Promise::Latest],
            Bug::SpareDueTurn | Bug::EndTurnTooSoon => &[Promise::Invariants],
            Bug::DropStagedOnTimeout | Bug::CancelBeforeDecision => &[Promise::OneOwner],
            Bug::VoteFromOldDisk | Bug::CountExcludedReplica => &[Promise::ComingBack],
            // A lost write shows at whichever of these comes first.
            Bug::ForgetFormerHolder
            | Bug::TrustEmptiedServer
            | Bug::IgnoreLaterLife
            | Bug::RestartedPairGoesOn => &[Promise::ComingBack, Promise::Durable, Promise::Latest],
            Bug::WholeFromOneDisk
            | Bug::PlanBeforeLocks
            | Bug::ConfirmUnsavedSetting
            | Bug::RecoverWithoutSetting => &[Promise::Durable],
            Bug::CompleteWithoutLease | Bug::NeverAskForOthersOff | Bug::TrustOneCell => {
                &[Promise::Latest]
            }
            Bug::IgnoreClusterId | Bug::InitWithoutListening => &[Promise::OneCluster],
            // `transactions.rs` catches these, and `snapshots::` in the node's tests the last.
            Bug::MixOwnersAnswers
            | Bug::JudgeByLaterNews
            | Bug::OrderByOwnStart
            | Bug::ExpireInMidCommit
            | Bug::ExpireInMidQuery
            | Bug::LiveFromOwnShare
            | Bug::TakeEarlierClock
            | Bug::TakeLaterClock
            | Bug::SharpenLateAnswer
            | Bug::MixBundledCopies
            | Bug::ForgetDelete
            | Bug::OutdoWithoutWriting
            | Bug::IgnoreReadLock => continue,
            // These cost only answers. `stamps::` and `counters::` in the node's tests catches them.
            Bug::NameNoCounter => continue,
            Bug::YieldForUsualWait | Bug::GiveUpWhenPassed | Bug::KeepPlainWriteInLine => continue,
            // `commits::seen_writes` and `commits::expiry` in the node's tests catch these.
            Bug::OverlookFollowedEntries | Bug::FollowWithoutNotice | Bug::LiveFromForemostTime => {
                continue;
            }
            // `fence_storms` catches it. It only costs time.
            Bug::TrustSilenceBehindQueue => continue,
            // `stamps.rs` catches these, or `stamps::` in the tests of the node and of the cell.
            Bug::CompareCounters
            | Bug::StampBeforeQuorum
            | Bug::StampWithoutConfirming
            | Bug::ReleaseBeforeIssue
            | Bug::CollectForSentRequest
            | Bug::TakeLateStamp
            | Bug::StampInheritedEntries
            | Bug::ApplyBeforeLeader
            | Bug::GoBackWithoutCheck
            | Bug::LeaderReadsPastStamp
            | Bug::WordOmitsStamp
            | Bug::SettleWithOwnStamp
            | Bug::OverlookOutdoneShare
            | Bug::OverlookGap
            | Bug::TakeUnstampedForLater
            | Bug::TakeUnstampedForEarlier
            | Bug::GoBackBeforeQuery
            | Bug::PastOverlooksExpiry
            | Bug::TakePastForLatest
            | Bug::JudgeByLaterStamp
            | Bug::TakeUnstampedForOld => continue,
            // `ambushes.rs` catches these, and `sessions::` in the node's tests the last.
            Bug::GrantBeforeRoster
            | Bug::GrantWhileChanging
            | Bug::TakeLateGrant
            | Bug::UseCopyOfEndedSession
            | Bug::ForgetHolders
            | Bug::ListUndoesGrant
            | Bug::DismissWithoutFence
            | Bug::ExpireWithoutRevoking => continue,
            // `ambushes.rs` catches these, and `vouching::` in the node's tests the last six.
            Bug::IgnorePeersFence
            | Bug::FenceMissesPeer
            | Bug::CountUnnamedPeer
            | Bug::CountUnnamedWitness
            | Bug::CountPeerBeforeLogged
            | Bug::IgnoreBan
            | Bug::IgnoreWitnessFence
            | Bug::TakeMisnamedGrant
            | Bug::AnswerForOtherFolder
            | Bug::IgnorePeersClock
            | Bug::JoinLateCopy
            | Bug::JoinLateOwnItem => continue,
            // `ambushes.rs` catches these, and `sessions::` and `bundles::` in the node's tests the last two.
            Bug::ForgetPush
            | Bug::TakeLatePush
            | Bug::TakePushOfEndedSession
            | Bug::TakePageForList
            | Bug::UseCopyAfterClosing
            | Bug::LendWithoutExpiry => continue,
            // `rolling.rs` catches these.
            Bug::SendEarly
            | Bug::ApplyByProgram
            | Bug::RaiseFolderAtStart
            | Bug::ActivateEarly
            | Bug::AdmitBesideFailure
            | Bug::CharterByProgram => continue,
            // `daily.rs` catches these, and `write_offs::` and `other_maps::` in the node's tests the last four.
            Bug::KeepLeadFromFirstSeat
            | Bug::ReturnLeadWithoutRest
            | Bug::HandOverWithoutLedger
            | Bug::StopWithBundles
            | Bug::KeepPeersBundles
            | Bug::KeepSlowServer
            | Bug::ReplaceBesideSlowPeers
            | Bug::TakeFullForSlow
            | Bug::ReplaceIntoCrowdedDomain
            | Bug::AwaitEveryCell
            | Bug::RecoverFromSparedCells
            | Bug::SpareBesideDrainedCells
            | Bug::AnswerRollCallAsNewHolder
            | Bug::CountOnNewcomers => continue,
            // `looks.rs` catches these.
            Bug::JoinEarlierLook
            | Bug::TakeOtherLook
            | Bug::LookWithoutCheck
            | Bug::TakeAnyVersionForSame
            | Bug::MixLooks
            | Bug::JoinLookWithLaterItems => continue,
            // `collections.rs` catches this.
            Bug::LendLatestForPast => continue,
            // The judge accepts any server's clock. `bundled_collections::` in the node's tests catches this.
            Bug::LendTimeToLive => continue,
            // No run's script has two keys. `attempt::` in the tests of scripts catches these.
            Bug::MixScriptsQueries | Bug::ShowScriptOwnClock => continue,
            // Any key of a cache may go. `copies_in_caches::` in the node's tests catches these.
            Bug::KeepUnreadCopies
            | Bug::HideUseOfCopies
            | Bug::EvictBetweenReports
            | Bug::RefillVictims => continue,
            // The node's `changing_items::`, `confirming_off::` and `hot_fanout::` catch these.
            Bug::GrantBesideRound
            | Bug::BorrowWithoutLease
            | Bug::ForgetWithinLease
            | Bug::UncountedLook => continue,
            // `bundles::` in the node's tests catches this.
            Bug::PushWithoutLease => continue,
            // `ambushes.rs` shows that the first does no harm, and catches the second.
            Bug::PlanTwice | Bug::OfferTwice => continue,
            // No run publishes. `lost_turns::` in the node's tests catches these, and `hub::` the last.
            Bug::ForgetLostTurn
            | Bug::ForgetUnknownCommit
            | Bug::IgnoreEarlierHubsTurns
            | Bug::JudgeOnlyLastLanding
            | Bug::ForgetLandings
            | Bug::RepeatEras => continue,
            // Any write may be refused beside faults. `room_for_writes::` in the node's tests catches these.
            Bug::GatherUntilFull | Bug::KeepGuestsUntilFull | Bug::RefuseBesideGuests => continue,
            // Few runs last long enough for twins to pass the budget. `zones::` in the node's tests catches this.
            Bug::TwinWithoutPermit => continue,
            // No answer rests on a lease. `random::` in the replica's tests catches this.
            Bug::ReadOnExpiredLease => continue,
            // `siblings.rs` catches these.
            Bug::ForgetWitnessReach
            | Bug::ForgetAnswerersReach
            | Bug::OverlookLastChanges
            | Bug::CountEarlierWitness => continue,
            // `flushes.rs` catches these with the workload of races,
            Bug::TrustUnheardCells | Bug::ReadPastUnheardLead | Bug::JudgeWatchEarly => continue,
            // and these with its own.
            Bug::CommitAcrossFlush
            | Bug::HoldBesideShares
            | Bug::IgnoreDecidingMark
            | Bug::AskForHoldsOnce
            | Bug::WriteUnderOldHold
            | Bug::GiveUpHoldUnasked => continue,
            // `whole_writes::` in the node's tests catches these, and `commits::recoveries::` the last.
            Bug::LeaveWithUntoldMark | Bug::TrustLostDecider | Bug::ConfirmUnsettled => continue,
            // `salvaged_tails::` in the node's tests catches these, and a test above the last two.
            Bug::CompareSalvagedEpochs
            | Bug::ForgetAdoptions
            | Bug::TrustSalvagedRelease
            | Bug::DropSalvagedRelease => continue,
            // `commits::stamps::` in the node's tests catches the first, and `unseen_rollbacks::` the second.
            Bug::TakeDeposedStamps | Bug::RollCallOmitsCounter => continue,
            // `many_clocks::` in the node's tests catches this.
            Bug::StayCalm => continue,
            // `backups::` in the node's tests catches these.
            Bug::CutBesideShares | Bug::CutBesideFlush => continue,
            // Only `commits::panics::` in the node's tests has that key.
            Bug::PanicInCommand => continue,
            Bug::ReusePermitEarly => &[Promise::Budget],
            Bug::UncountedRedirect => &[Promise::Fanout],
            Bug::ExpireOnOwnClock | Bug::ScanSkipsPointers | Bug::RepeatUnknownWrite => {
                &[Promise::Latest]
            }
            Bug::ForgetAnswers => &[Promise::Survival],
            Bug::SwapChangedItem
            | Bug::SwapOvertakenItem
            | Bug::WatchMissesAbsentKey
            | Bug::ForgetPassingKey => &[Promise::Latest],
            Bug::AdmitEverything
            | Bug::NeverLowerCutoff
            | Bug::NeverRaiseCutoff
            | Bug::RankNeverAges
            | Bug::ReadsPayForCommits
            | Bug::FullCellTakesAllRoom
            | Bug::OverlookSharedQueue => &[Promise::Overload],
            Bug::NeverSweep | Bug::RepeatWithoutPause => &[Promise::Rest],
            Bug::StageBeyondCapacity | Bug::BundleBeyondCapacity => &[Promise::Capacity],
            Bug::AnswerAnyHistory => &[Promise::Latest],
            // Few runs freeze at the right moment. `read_checks::` in the replica's tests catches the first two,
            // and `frozen_clocks::` in the node's the last.
            Bug::ShareEarlierCheck | Bug::BelieveDeposedLeader | Bug::PingWithoutCheck => continue,
            Bug::StandBelowFloor | Bug::RecoverPastRouters => &[Promise::Latest],
            // `enrolments::` in the node's tests catches these, and `routers::` in the state's the last.
            Bug::StandOnOneCell
            | Bug::StandAfterWithdrawing
            | Bug::ForgetByOwnFloor
            | Bug::StandForAddedCell
            | Bug::HideUnappliedFloor
            | Bug::BanWithoutRouters
            | Bug::EnrolWithoutBans
            | Bug::SurveyAppliedRoster
            | Bug::TrustSalvagedRoster
            | Bug::ForgetWithoutAddedCell => continue,
            // `vouching::` in the node's tests catches the first. Only the model of rosters shows the need for the second.
            Bug::BorrowWithoutEnrolling | Bug::BorrowFromSealedCell => continue,
            // Few runs have enough cells. `guard::` in the router's tests catches these.
            Bug::ServeWithoutHalf | Bug::CountEarlierRequest => continue,
            // The simulation has no real files. The store's crash test catches this one.
            Bug::LeaveLogFileWithoutHeader => continue,
            // These need rare orders of events. The cell's model catches the first four, and the node's tests the last.
            Bug::RunForgottenCommit
            | Bug::HandOverLockedKey
            | Bug::SettleLateCopy
            | Bug::SettleInAnyOrder
            | Bug::AbortUnknownCommit => continue,
            Bug::DecideCancelledCommit
            | Bug::AbortWithoutCancelling
            | Bug::AbortShareOnTimeout
            | Bug::ReleaseLockedItem
            | Bug::ReadPastLock
            | Bug::ScanPastLock => &[Promise::Latest],
            Bug::PrepareWithoutRoom => &[Promise::Capacity],
        };
        let workload = match bug {
            Bug::ExpireOnOwnClock
            | Bug::NeverSweep
            | Bug::ScanSkipsPointers
            | Bug::ScanPastLock
            | Bug::RepeatUnknownWrite => Workload::Commands,
            Bug::SwapChangedItem
            | Bug::SwapOvertakenItem
            | Bug::WatchMissesAbsentKey
            | Bug::ForgetPassingKey => Workload::Scripts,
            _ => Workload::Strings,
        };
        let reading_threads = matches!(bug, Bug::PublishAfterSending | Bug::ReaderUsesEarlierCheck);
        let options = Options {
            colliding_keys: false,
            rolling: false,
            evicts: false,
            workload,
            reading_threads,
            bundles: matches!(
                bug,
                Bug::BundleKeepsRevoked
                    | Bug::BundleBeyondCapacity
                    | Bug::ForgetRefill
                    | Bug::SkipRevocation
            ),
            freezes,
            siblings: false,
            reads_items: false,
            ambushes: false,
            peers: false,
            witnesses: false,
            stalls: matches!(
                bug,
                Bug::DecideCancelledCommit | Bug::AbortWithoutCancelling | Bug::RepeatWithoutPause
            ),
            daily: false,
            death: bug == Bug::ForgetAnswers,
            wide: WIDE_BUGS.contains(&bug)
                || matches!(bug, Bug::WitnessWithoutBond | Bug::WitnessForDeposedLeader)
                || RECOVERY_BUGS.contains(&bug),
            recoveries: RECOVERY_BUGS.contains(&bug),
            tails: false,
            wakings: bug == Bug::StandBelowFloor,
            surges: broken == [Promise::Overload],
            full_servers: false,
            hot_keys: false,
            looks: false,
            bug: Some(bug),
            stop_at_first: true,
            trace: false,
        };
        // A bug may break another promise first, which stops the run. Later seeds are then tried.
        let mut first = 0;
        loop {
            let tally = run_all(first..SEEDS, threads(), options);
            if tally.violations.values().any(|found| broken.contains(&found.promise)) {
                break;
            }
            first += tally.seeds;
            assert!(first < SEEDS, "{bug:?} should break {broken:?}, but: {:?}", tally.violations);
        }
    }
}
