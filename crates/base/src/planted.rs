//! Planted bugs (mutation testing by hand) prove that the checks can fail.
//!
//! A bug is switched on for one thread by [`plant`], or for a process by naming it in the variable
//! `HUDDLE_PLANTED_BUG`. In a release build [`is_on`] is the constant `false`, so the faulty
//! branches aren't in the program.

use std::cell::Cell;

use strum::{EnumIter, IntoEnumIterator};

/// The bugs, each of which some check must catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumIter)]
pub enum Bug {
    /// A replica counts entries as saved before the disk has synced them.
    AcknowledgeBeforeSync,
    /// A leader counts an entry as on a follower's disk when the follower says only that it holds it.
    CountHeldAsSynced,
    /// A replica without a lease reads on a peer's answer, although that peer's log is longer.
    VouchForShorterLog,
    /// A node takes no turn after any message of its cell's log.
    SpareDueTurn,
    /// A brief turn isn't followed by a whole one, though an entry can be applied.
    EndTurnTooSoon,
    /// A replica serves reads after its lease has run out.
    ReadOnExpiredLease,
    /// A replica answers on its lease, without the check that its router relies on.
    ReadWithoutCheck,
    /// A router takes any other server for a witness, though one of the two has fenced the other.
    WitnessWithoutBond,
    /// A router goes by a leader's word, though the other server is in a later term.
    WitnessForDeposedLeader,
    /// A router takes an answer that lacks entries which its witness has.
    ForgetWitnessReach,
    /// A server answers past a write that it has acknowledged, and its router overlooks that.
    ForgetAnswerersReach,
    /// A router excuses a witness's later entries, whichever keys they touch.
    OverlookLastChanges,
    /// A router counts a witness that was asked before the query began.
    CountEarlierWitness,
    /// A read counts on a check that was sent before it came.
    ShareEarlierCheck,
    /// A leader takes its lead for confirmed by a peer that is in a later term.
    ConfirmDeposedLead,
    /// After a check, a replica serves the keys of entries that only the other two have synced.
    VouchWithoutPending,
    /// After a check, it serves the keys of entries that only it and the third have synced.
    ForgetOwnAcknowledgement,
    /// A follower believes a leader of an earlier term, who says that nothing more has been applied.
    BelieveDeposedLeader,
    /// A reading thread counts on the check that passed for the read before.
    ReaderUsesEarlierCheck,
    /// A server lends copies of a session that its peer has fenced.
    IgnorePeersFence,
    /// A leader grants copies to a session that isn't on the roster yet.
    GrantBeforeRoster,
    /// A leader grants a copy while a change to the item is on its way.
    GrantWhileChanging,
    /// It does so while the item's Release waits in the round.
    GrantBesideRound,
    /// A leader sends the copies that it has bought, though it may have been deposed long ago.
    PushWithoutLease,
    /// Every plan of a ledger is given twice, which must do no harm.
    PlanTwice,
    /// The same, and the leader offers those items again.
    OfferTwice,
    /// A holder keeps a grant that a revocation or a later leader has overtaken.
    TakeLateGrant,
    /// A holder's new session uses the copies of the last.
    UseCopyOfEndedSession,
    /// A new leader takes the sessions on the roster to hold nothing.
    ForgetHolders,
    /// A leader takes a holder's list to cover the grants that followed its request.
    ListUndoesGrant,
    /// A leader takes a silent session off the roster, and logs no fence.
    DismissWithoutFence,
    /// A leader deletes an expired item without revoking its copies.
    ExpireWithoutRevoking,
    /// A leader takes one named peer's fence for both.
    FenceMissesPeer,
    /// A leader that hears everybody late takes its holders' cells for dead.
    TrustSilenceBehindQueue,
    /// A server lends on the word of a peer that it doesn't name.
    CountUnnamedPeer,
    /// It does so on the word of one that the owner hasn't logged yet.
    CountPeerBeforeLogged,
    /// A router takes copies, although their witness has fenced the session.
    IgnoreWitnessFence,
    /// A router takes any peer's word for copies.
    CountUnnamedWitness,
    /// It takes a grant that was made under an earlier naming.
    TakeMisnamedGrant,
    /// A server says that another machine's process has ended, because that had its id.
    AnswerForOtherFolder,
    /// A router takes copies of a banned session.
    IgnoreBan,
    /// A router uses a cell's copies after its lease has run out.
    BorrowWithoutLease,
    /// A leader forgets a router that is said to be off, though its lease still runs.
    ForgetWithinLease,
    /// A server takes no notice of the time of day in its peers' messages.
    IgnorePeersClock,
    /// It says that its copies held together, though one came after the check was sent.
    JoinLateCopy,
    /// It says so of its own items and the copies, though an item changed after that.
    JoinLateOwnItem,
    /// Release ignores that an item was written after it was offered.
    ReleaseChangedItem,
    /// A source tells the target that a move is cancelled while its Release is in the log.
    CancelBeforeDecision,
    /// A target drops staged items when the outcome is slow to come.
    DropStagedOnTimeout,
    /// A restarted replica trusts its disk, and votes without catching up.
    VoteFromOldDisk,
    /// A roll call doesn't ask the counter, which alone may have heard of a cell's last write.
    RollCallOmitsCounter,
    /// The coordinator hands out a spent permit again within the minute.
    ReusePermitEarly,
    /// A server takes messages from servers of another cluster.
    IgnoreClusterId,
    /// `init` founds a cluster without listening for calls from an existing one.
    InitWithoutListening,
    /// A router answers "absent" for a key that it couldn't reach.
    OmitKey,
    /// A router begins every query at once, however many are running.
    AdmitEverything,
    /// A server's cutoffs stay open, however long its queue.
    NeverLowerCutoff,
    /// An operation's rank doesn't fall while it waits.
    RankNeverAges,
    /// A server's cutoffs never rise again.
    NeverRaiseCutoff,
    /// A server's cutoff for reads goes by a queue that is nearly all commits.
    ReadsPayForCommits,
    /// The queries that need a full server take the other queries' room under the limit.
    FullCellTakesAllRoom,
    /// A router doesn't notice a queue that is too short for any cutoff.
    OverlookSharedQueue,
    /// A router leaves the servers that it was redirected to out of the fan-out.
    UncountedRedirect,
    /// Nor does it count the servers that were sent a look for it.
    UncountedLook,
    /// A follower serves a key although its log holds a write to it that isn't applied yet.
    ReadPastPendingWrite,
    /// A server shows its reading threads a state only after it has sent messages about it.
    PublishAfterSending,
    /// A leader applies a write without waiting for copies to be revoked.
    SkipRevocation,
    /// A leader sends a holder a new copy, and doesn't note that it has one.
    ForgetRefill,
    /// A target stages items that don't fit.
    StageBeyondCapacity,
    /// A replica answers "absent" as soon as its own clock has passed an item's expiry.
    ExpireOnOwnClock,
    /// A leader deletes expired items only when somebody asks for them.
    NeverSweep,
    /// A home leaves out of a scan the keys whose items have moved away.
    ScanSkipsPointers,
    /// A cell runs a commit again when its router repeats it.
    RepeatUnknownWrite,
    /// A router repeats a commit's request at once, however often it has failed.
    RepeatWithoutPause,
    /// The store leaves it to the log's engine to repair a file that a crash left without a header.
    LeaveLogFileWithoutHeader,
    /// Two replicas count a third again while their disks still say that it is excluded.
    CountExcludedReplica,
    /// A server confirms a revocation, and keeps the copy in its bundle.
    BundleKeepsRevoked,
    /// A server keeps its bundles when its own items need the room.
    BundleBeyondCapacity,
    /// A ledger sends a copy that a holder wishes for, and takes nothing from its purse.
    TwinWithoutPermit,
    /// LRU keeps every key that has a copy, whether or not that is read.
    KeepUnreadCopies,
    /// A holder doesn't tell owners which copies are read.
    HideUseOfCopies,
    /// LRU takes a key for unread since its holder's last report.
    EvictBetweenReports,
    /// A key that is about to be evicted or flushed is copied again, as after a write.
    RefillVictims,
    /// Gathering takes all of a cell's room, however much the others have.
    GatherUntilFull,
    /// A cell that writes are filling keeps its guests until one doesn't fit.
    KeepGuestsUntilFull,
    /// A write gets `FULL` though guests could make room for it.
    RefuseBesideGuests,
    /// A read joins a look that had been sent before it came.
    JoinEarlierLook,
    /// The answer to one look is taken for another's.
    TakeOtherLook,
    /// An owner answers a look from its table as it is.
    LookWithoutCheck,
    /// Whoever has any version of a hot item is told that it is the latest.
    TakeAnyVersionForSame,
    /// The items of several looks are said to have held together.
    MixLooks,
    /// So are a look's items and the copies or items that came while it was under way.
    JoinLookWithLaterItems,
    /// A leader doesn't record a copy that it has pushed.
    ForgetPush,
    /// A server takes a pushed copy that a revocation has overtaken.
    TakeLatePush,
    /// A server takes a copy that was pushed to an earlier session.
    TakePushOfEndedSession,
    /// A leader takes the first page of a holder's list for all of it.
    TakePageForList,
    /// A holder says that it has closed its session, and goes on using it.
    UseCopyAfterClosing,
    /// A server doesn't say when the copies in its reply expire.
    LendWithoutExpiry,
    /// A copy of an item that expires answers `TTL`, without its leader's time of day.
    LendTimeToLive,
    /// A holder runs a command on its copy, though it says that the answer is an earlier version's.
    LendLatestForPast,
    /// A script that goes as a query keeps its earlier items when it reads more.
    MixScriptsQueries,
    /// Such a script may depend on the time, which is then its gateway's.
    ShowScriptOwnClock,
    /// A replica that is catching up forgets both peers' answers when its source falls silent.
    ForgetAnswers,
    /// A cell runs a commit although an item hasn't the version that it expects.
    SwapChangedItem,
    /// A script that has used the time is saved although its key has changed and changed back.
    SwapOvertakenItem,
    /// A watch on an absent key doesn't notice that the key has come and gone.
    WatchMissesAbsentKey,
    /// A commit that makes a key and deletes it leaves no date for watches.
    ForgetPassingKey,
    /// A leader judges a watch without the entries that it has yet to apply.
    JudgeWatchEarly,
    /// A cell that holds a flush takes shares of commits on several cells.
    CommitAcrossFlush,
    /// It says that it holds while it has such shares prepared.
    HoldBesideShares,
    /// It gives its hold up though the deciding cell has marked.
    IgnoreDecidingMark,
    /// It takes writes between its hold and its mark.
    WriteUnderOldHold,
    /// A flush's caller doesn't ask the cells again for new ones, once all hold.
    AskForHoldsOnce,
    /// A cell gives a flush up once the deciding cell has been silent for 8 s.
    GiveUpHoldUnasked,
    /// A cell ends its drain though another has yet to hear of a flush that it has decided.
    LeaveWithUntoldMark,
    /// A cell gives a flush up for a deciding cell that was lost or salvaged, though a third has marked.
    TrustLostDecider,
    /// A commit is confirmed while only its deciding cell knows the verdict.
    ConfirmUnsettled,
    /// A salvaged cell's item outranks a whole cell's if its epoch is no lower.
    CompareSalvagedEpochs,
    /// A salvaged cell has its targets adopt what its disk says that it has released.
    TrustSalvagedRelease,
    /// It keeps no value of such a Release, so that a move which a later leader has cancelled loses its items.
    DropSalvagedRelease,
    /// A target forgets what it has adopted, so that a salvaged source takes back items that were since deleted.
    ForgetAdoptions,
    /// A backup's cut is confirmed while a flush is under way.
    CutBesideFlush,
    /// A transaction takes no cell to be ahead that it hasn't heard to be.
    TrustUnheardCells,
    /// So does a read, which then misses a transaction that is still in the log.
    ReadPastUnheardLead,
    /// A commit that has waited for an expiry takes a time that no clock has shown, and its times to live run from that.
    LiveFromForemostTime,
    /// An entry that relies on an expiry holds up only the readers of its own keys, and not of the entries that it follows.
    OverlookFollowedEntries,
    /// It needs no notice of their keys either, so followers that lack both answer for those.
    FollowWithoutNotice,
    /// A seat's new holder answers as if its former holder had saved nothing.
    ForgetFormerHolder,
    /// An emptied server is invited by anybody, and takes its seat without a confirmation.
    TrustEmptiedServer,
    /// A process goes on taking part after another has claimed a later life of its seat.
    IgnoreLaterLife,
    /// A cell runs a late copy of a commit whose outcome it has forgotten.
    RunForgottenCommit,
    /// A cell decides a commit that it has cancelled.
    DecideCancelledCommit,
    /// A deciding cell says that a commit is aborted, and doesn't record that.
    AbortWithoutCancelling,
    /// A cell drops a prepared share when its router is silent, and doesn't ask the deciding cell.
    AbortShareOnTimeout,
    /// A router drops the prepared shares of a commit whose outcome it doesn't know.
    AbortUnknownCommit,
    /// A cell prepares a share without keeping room for it.
    PrepareWithoutRoom,
    /// A cell commits a late copy of a share that it has settled before.
    SettleLateCopy,
    /// Shares that hold a key together write it in the order in which they are settled.
    SettleInAnyOrder,
    /// Of shares that hold a key together, one that leaves it alone keeps earlier ones from writing it.
    OutdoWithoutWriting,
    /// A cell moves a locked item away.
    ReleaseLockedItem,
    /// A home hands over the slot of a locked key that doesn't exist, and keeps nothing of the key.
    HandOverLockedKey,
    /// A replica answers for a locked key.
    ReadPastLock,
    /// A scan doesn't wait for prepared shares.
    ScanPastLock,
    /// Two replicas that have both restarted go on without their excluded third.
    RestartedPairGoesOn,
    /// A router passes a result on although only its own cell has answered since it began.
    TrustOneCell,
    /// A router's guard counts a server's word, for which no peer has vouched.
    PingWithoutCheck,
    /// It counts the answer to a request that was sent just before an operation began.
    CountEarlierRequest,
    /// A router serves although fewer than half of the cells have answered lately.
    ServeWithoutHalf,
    /// A router does without the guard as soon as one cell has enrolled it.
    StandOnOneCell,
    /// It relies on an enrolment below a floor that it has seen.
    StandBelowFloor,
    /// It relies on one that it has withdrawn.
    StandAfterWithdrawing,
    /// It relies on one for a cell that was added later.
    StandForAddedCell,
    /// It uses lent copies of an owner that hasn't enrolled it.
    BorrowWithoutEnrolling,
    /// It uses those that a drained cell lends.
    BorrowFromSealedCell,
    /// A replica shows only the floor that it has applied.
    HideUnappliedFloor,
    /// A cell forgets a router as soon as its own floor has risen.
    ForgetByOwnFloor,
    /// It goes by floors from before the router knew of an added cell.
    ForgetWithoutAddedCell,
    /// A leader takes a ban for confirmed once it is logged.
    BanWithoutRouters,
    /// An enrolment lacks the bans that all earlier routers have confirmed.
    EnrolWithoutBans,
    /// A recovery doesn't wait for the routers on whole cells' rosters.
    RecoverPastRouters,
    /// It overlooks those that a disk has yet to apply.
    SurveyAppliedRoster,
    /// It takes a salvaged cell's roster to have all that the cell had enrolled.
    TrustSalvagedRoster,
    /// A server answers routers of any generation.
    AnswerAnyHistory,
    /// A router takes cells' answers to go together, however new they are.
    MixOwnersAnswers,
    /// A query judges its answers by what was heard before its latest round, as if that were its first.
    JudgeByLaterNews,
    /// A query is taken to precede any other, if it had heard of its own answers when it began.
    OrderByOwnStart,
    /// The hub closes a lost turn's subscribers only once, though its commit may come later.
    ForgetLostTurn,
    /// It does so if a gateway has given a commit up.
    ForgetUnknownCommit,
    /// It closes nobody for a commit in a turn of an earlier hub.
    IgnoreEarlierHubsTurns,
    /// A hub that starts afresh within its term counts its eras from zero.
    RepeatEras,
    /// A commit in a held turn hides an earlier one in a lost turn.
    JudgeOnlyLastLanding,
    /// A cell doesn't store where commits in turns have taken effect.
    ForgetLandings,
    /// It takes a bundle's copies to be.
    MixBundledCopies,
    /// A cell dates an absent key as if it had always been absent.
    ForgetDelete,
    /// Stamps of two counters are compared.
    CompareCounters,
    /// A leader asks for the stamps of entries that aren't committed.
    StampBeforeQuorum,
    /// A leader uses stamps without confirming that it still led when they were issued.
    StampWithoutConfirming,
    /// A leader lets its followers apply the entries whose stamps it has only asked for.
    ReleaseBeforeIssue,
    /// A follower takes stamps from the leader of an earlier term.
    TakeDeposedStamps,
    /// A collector serves a request from the answer to one that it had sent before.
    CollectForSentRequest,
    /// A leader takes the answer to an earlier request for that to its last.
    TakeLateStamp,
    /// A new leader takes stamps for entries of earlier terms.
    StampInheritedEntries,
    /// A follower applies what it knows to be committed, though its leader hasn't.
    ApplyBeforeLeader,
    /// A read as of a stamp is answered at once, without a check or a wait for entries.
    GoBackWithoutCheck,
    /// A leader's own readers don't wait for the entries whose stamps it has asked for.
    LeaderReadsPastStamp,
    /// Its word to followers and routers leaves those entries out.
    WordOmitsStamp,
    /// A settled share takes its own entry's stamp, and not its decision's.
    SettleWithOwnStamp,
    /// A key's chain of changes passes over a share that a later one has outdone.
    OverlookOutdoneShare,
    /// A server takes the end of a key's chain of changes for the version that the query has.
    OverlookGap,
    /// A change without a stamp is taken to be after the one that is asked for.
    TakeUnstampedForLater,
    /// It is taken to be before.
    TakeUnstampedForEarlier,
    /// A server answers with an earlier version than the query has.
    GoBackBeforeQuery,
    /// An earlier version doesn't say which expiries the commits that it lacks rely on.
    PastOverlooksExpiry,
    /// A router takes an earlier version to have lasted until it was asked for.
    TakePastForLatest,
    /// A router dates an answer by a stamp that it heard of only after it had asked.
    JudgeByLaterStamp,
    /// A router takes an answer without a stamp to be earlier than any with one.
    TakeUnstampedForOld,
    /// A leader doesn't keep the keys still that a query has locked.
    IgnoreReadLock,
    /// A commit ranks behind all others for any wait for an expiry.
    YieldForUsualWait,
    /// A query ends after six rounds, though it has time for more.
    GiveUpWhenPassed,
    /// The coordinator leaves the counter where the map's servers happen to put it.
    NameNoCounter,
    /// A commit of one share never passes older shares at the gate.
    KeepPlainWriteInLine,
    /// A recovery calls a cell whole if any of its disks answers.
    WholeFromOneDisk,
    /// A replica takes itself for complete whenever it runs, even if it is cut off.
    CompleteWithoutLease,
    /// A recovery chooses disks by what they held before they were locked.
    PlanBeforeLocks,
    /// A recovery doesn't ask that the servers which it gives up be off.
    NeverAskForOthersOff,
    /// A setting that steers the cluster is confirmed before the servers have saved it.
    ConfirmUnsavedSetting,
    /// A new program sends in its own format, whatever the map says.
    SendEarly,
    /// It applies entries by its own format, whatever the cell's log says.
    ApplyByProgram,
    /// It raises its folder to its own format as it starts.
    RaiseFolderAtStart,
    /// A format becomes active before every server has synced it as its minimum.
    ActivateEarly,
    /// A wave is admitted though another server of one of its groups isn't ready.
    AdmitBesideFailure,
    /// A recovery's charter has the format of the program that wrote it.
    CharterByProgram,
    /// A recovery forgets the price of a move.
    RecoverWithoutSetting,
    /// Any command on the key `panic` panics.
    PanicInCommand,
    /// A cell cuts a backup while it has prepared shares or staged items.
    CutBesideShares,
    /// A share doesn't say when the keys that it relied on expire.
    ExpireInMidCommit,
    /// Nor does a read.
    ExpireInMidQuery,
    /// A time to live runs from its own share's time, and not from the commit's.
    LiveFromOwnShare,
    /// Of two lone clocks that disagree and have no memory, the earlier is believed.
    TakeEarlierClock,
    /// If they have one, the later is.
    TakeLaterClock,
    /// A late answer counts as the time nearest to the asker's own.
    SharpenLateAnswer,
    /// A server that has asked only some outside clocks asks the others no sooner, though those disagree.
    StayCalm,
    /// A leader never gives the lead back to the first seat.
    KeepLeadFromFirstSeat,
    /// It does so though that server has just lost it.
    ReturnLeadWithoutRest,
    /// A leader that hands over by plan keeps its ledger to itself.
    HandOverWithoutLedger,
    /// A server stops without giving its bundles to a peer.
    StopWithBundles,
    /// That peer never gives them back.
    KeepPeersBundles,
    /// The coordinator never replaces a slow server.
    KeepSlowServer,
    /// It replaces one though its peers are slow too.
    ReplaceBesideSlowPeers,
    /// A server that is given more than it can do doesn't say so.
    TakeFullForSlow,
    /// A slow server's seat goes to a spare in a domain that the cell has already.
    ReplaceIntoCrowdedDomain,
    /// A roll call waits for every cell of a large cluster.
    AwaitEveryCell,
    /// A recovery goes on from no more cells than a roll call spares.
    RecoverFromSparedCells,
    /// A roll call does without a tenth of the cells, beside those that were drained.
    SpareBesideDrainedCells,
    /// A seat's new holder answers a roll call for its cell before it has caught up.
    AnswerRollCallAsNewHolder,
    /// A recovery takes the given-up servers to know of the same new cells and holders as it does.
    CountOnNewcomers,
}

impl Bug {
    /// Every bug.
    pub fn all() -> impl Iterator<Item = Self> {
        Self::iter()
    }

    /// The bug with this name.
    pub fn named(name: &str) -> Option<Self> {
        Self::all().find(|bug| format!("{bug:?}") == name)
    }

    fn from_environment() -> Option<Self> {
        Self::named(&std::env::var("HUDDLE_PLANTED_BUG").ok()?)
    }
}

thread_local! {
    // A planted bug gains proof that a check can fail; there is no speed to measure. Off because it
    // breaks a promise. Turn one on only to try a check. See journal/simulation.md and
    // journal/audit.md.
    static PLANTED: Cell<Option<Bug>> = Cell::new(Bug::from_environment());
}

/// Whether `bug` is switched on.
#[inline]
pub fn is_on(bug: Bug) -> bool {
    cfg!(debug_assertions) && PLANTED.get() == Some(bug)
}

/// Whether any is.
pub fn is_any_on() -> bool {
    cfg!(debug_assertions) && PLANTED.get().is_some()
}

/// Switches one bug on for this thread, or all of them off. It has no effect in a release build.
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}
