//! A backup of one instant: beginning it in all cells, and reading it from each.
//! `huddle_wire::backup` explains the protocol. The client keeps nothing between two calls.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_commands::dump::item_of;
use huddle_wire::backup::{
    BackupId, BackupReply, BackupRequest, Lapse, PAUSE_MAX, ShardNumber, Standing,
};
use huddle_wire::control::{Control, Notice};
use huddle_wire::dump::{Entry, STRING_OVERHEAD_BYTES};
use huddle_wire::guard::Version;
use huddle_wire::keyspace::{Cursor, Database, unqualified};
use huddle_wire::{CellId, CellStage, Group, KeyHash};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::Client;
use crate::peer_calls::REQUEST_ID;

/// How long a cell may take to answer. Guessed: a page may come from a busy disk.
const ANSWER_WAIT: Duration = PAUSE_MAX.saturating_mul(3);
/// Derived: with its own entries, a commit on several cells then waits less than a second.
const COMMON_PAUSE_MAX: Duration = Duration::from_millis(850);
/// How long the moves to a cell may take to end. Guessed: several of a cell's slowest rounds.
const STILLING_MAX: Duration = Duration::from_secs(3);
/// The pause before a cell that isn't ready is asked again. Guessed.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);
/// Guessed: one of them is nearly always up.
const CLOCKS_ASKED_AT_ONCE: usize = 3;
/// Every backup's id is lower.
const NO_BACKUP: BackupId = BackupId(u64::MAX);

/// Why a backup can't go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackupError {
    /// The same call may succeed later.
    #[error("cell {0} has no leader that answers in time")]
    Unavailable(CellId),
    /// The backup must begin again.
    #[error("cell {0} refuses: {1}")]
    Refused(CellId, Lapse),
}

impl Client {
    /// Fixes the instant of a backup, which is during the call, and names the cells to read it from.
    /// Commits wait meanwhile, for less than a second. A cell gives the backup up unless it hears of
    /// it every few seconds. `id` must be new.
    pub async fn begin_backup(&self, id: BackupId) -> Result<Vec<CellId>, BackupError> {
        let cells = self.stocked_cells();
        let made = self.make_cut(id, &cells).await;
        if made.is_err() {
            self.end_backup(id).await;
        }
        made.map(|()| cells)
    }

    async fn make_cut(&self, id: BackupId, cells: &[CellId]) -> Result<(), BackupError> {
        let (map, to_all) = (self.map(), |request: BackupRequest| {
            cells.iter().map(move |&cell| (cell, request.clone()))
        });
        // All are awaited. An end that overtook one would leave that cell with this backup, which
        // would fail the next try in the same way.
        let stilled = self.spawn_all(id, to_all(BackupRequest::Still)).join_all().await;
        stilled.into_iter().try_for_each(|reply| reply.map(drop))?;
        let (mut cuts, mut latest) = (Vec::new(), UnixMillis(0));
        for (cell, reply) in
            self.ask_cells(id, self.plan_cuts(id, cells).await?.into_iter()).await?
        {
            let BackupReply::Cut { index, time } = reply else {
                return Err(BackupError::Unavailable(cell));
            };
            cuts.push((cell, index));
            latest = latest.max(time);
        }
        let resume = |(cell, index)| (cell, BackupRequest::Resume { index, time: latest });
        for (cell, reply) in self.ask_cells(id, cuts.into_iter().map(resume)).await? {
            let BackupReply::Resumed { targets } = reply else {
                return Err(BackupError::Unavailable(cell));
            };
            // This client's map may be older than a cell that has been added.
            let is_removed = |it| map.cell(it).is_some_and(|it| it.stage == CellStage::Removed);
            if let Some(&unknown) =
                targets.iter().find(|&&it| !cells.contains(&it) && !is_removed(it))
            {
                return Err(BackupError::Unavailable(unknown));
            }
        }
        Ok(())
    }

    /// Requests whose pauses all end within [`COMMON_PAUSE_MAX`] of the first one's start, however late
    /// each arrives.
    async fn plan_cuts(
        &self,
        id: BackupId,
        cells: &[CellId],
    ) -> Result<Vec<(CellId, BackupRequest)>, BackupError> {
        let (started, mut clocks) = (Instant::now(), Vec::new());
        let mut asking = self.spawn_all(id, cells.iter().map(|&it| (it, BackupRequest::Standing)));
        while let Some(reply) = asking.join_next().await {
            match reply.expect("asking doesn't panic")? {
                (cell, BackupReply::Standing(it)) => clocks.push((cell, it.now, Instant::now())),
                (cell, _) => return Err(BackupError::Unavailable(cell)),
            }
        }
        // Every reading took half of the shortest round trip to come, and every request takes as long.
        let span = COMMON_PAUSE_MAX + clocks.first().map_or(Duration::ZERO, |it| it.2 - started);
        let cuts = clocks.into_iter().map(|(cell, time, heard_at)| {
            (cell, BackupRequest::Cut { until: time + heard_at.elapsed() + span })
        });
        Ok(cuts.collect())
    }

    /// The time by which keys expire, as the first cell to answer has it.
    pub async fn time_of_cells(&self) -> Option<UnixMillis> {
        for cells in self.stocked_cells().chunks(CLOCKS_ASKED_AT_ONCE) {
            let mut asking =
                self.spawn_all(NO_BACKUP, cells.iter().map(|&it| (it, BackupRequest::Standing)));
            while let Some(reply) = asking.join_next().await {
                if let Ok(Ok((_, BackupReply::Standing(standing)))) = reply {
                    asking.detach_all();
                    return Some(standing.wall_time);
                }
            }
        }
        None
    }

    /// The standing of every cell, or of none if the cluster doesn't evict. Its room heeds `maxmemory`.
    pub async fn evicting_cells(&self) -> Result<Vec<(CellId, Standing)>, BackupError> {
        let cells = self.map().service.policy.map(|_| self.stocked_cells()).unwrap_or_default();
        let requests = cells.into_iter().map(|cell| (cell, BackupRequest::Standing));
        let standing = |(cell, reply)| match reply {
            BackupReply::Standing(standing) => Ok((cell, standing)),
            _ => Err(BackupError::Unavailable(cell)),
        };
        let replies = self.ask_cells(NO_BACKUP, requests).await?;
        let mut cells = replies.into_iter().map(standing).collect::<Result<Vec<_>, _>>()?;
        if let Ok(limit @ 1..) = i64::try_from(self.map().service.memory_bytes) {
            let left = limit.saturating_sub_unsigned(cells.iter().map(|it| it.1.key_bytes).sum());
            cells.iter_mut().for_each(|(_, it)| it.room_bytes = it.room_bytes.min(left));
        }
        Ok(cells)
    }

    /// Tells all tools that the write `id` may add so many bytes, or with zero that it has ended. It says what
    /// those that were announced earlier may add.
    pub async fn announce_load(&self, id: BackupId, bytes: u64) -> Result<u64, BackupError> {
        let Some(&cell) = self.stocked_cells().first() else { return Ok(0) };
        match self.ask_cell(id, cell, BackupRequest::Announce { bytes }).await? {
            BackupReply::Ahead { bytes } => Ok(bytes),
            _ => Err(BackupError::Unavailable(cell)),
        }
    }

    /// For each qualified key, the version that it had before a move gave it this one. None if it
    /// wasn't just a move, or if the cell no longer knows.
    pub(crate) async fn versions_before(
        &self,
        keys: Vec<(Bytes, Version)>,
    ) -> Result<Vec<Option<Version>>, BackupError> {
        let mut earlier = vec![None; keys.len()];
        for cell in BTreeSet::from_iter(keys.iter().map(|it| it.1.cell)) {
            let own = keys.iter().zip(&mut earlier).filter(|(it, _)| it.1.cell == cell);
            let own = Vec::from_iter(own);
            let asked = own.iter().map(|((key, now), _)| (KeyHash::of(key), now.entry())).collect();
            let origins = self.origins(cell, asked).await?;
            for ((&(_, now), earlier), origin) in own.into_iter().zip(origins) {
                *earlier = origin.map(|(cell, index)| Version { cell, index, ..now });
            }
        }
        Ok(earlier)
    }

    /// What the cell's leader knows, or else any of its servers.
    async fn origins(
        &self,
        cell: CellId,
        keys: Vec<(KeyHash, u64)>,
    ) -> Result<Vec<Option<(CellId, u64)>>, BackupError> {
        let map = self.map();
        let Some(seats) = map.seats(Group::Cell(cell)) else { return Ok(Vec::new()) };
        let reply = self.ask_cell(NO_BACKUP, cell, BackupRequest::Origins(keys.clone())).await?;
        let BackupReply::Origins(mut origins) = reply else { return Ok(Vec::new()) };
        let request = BackupRequest::OriginsHere(keys);
        let control = Control::Backup { id: REQUEST_ID, backup: NO_BACKUP, request };
        for server in seats.servers.into_iter().filter_map(|it| map.server(it)) {
            if origins.contains(&None)
                && let Ok(Notice::Backup { reply: BackupReply::Origins(more), .. }) =
                    self.ask_server(server, &control).await
            {
                origins.iter_mut().zip(more).for_each(|(known, its)| *known = known.or(its));
            }
        }
        Ok(origins)
    }

    /// A page of encoded [`Entry`]s that `cell` owned at the backup's instant, from the start of `range`
    /// or else beyond `after`. It gives what to pass as that next, unless the range has ended.
    pub async fn backup_page(
        &self,
        id: BackupId,
        cell: CellId,
        Range { start: from, end: to }: Range<Cursor>,
        after: Option<Bytes>,
    ) -> Result<(Bytes, Option<Bytes>), BackupError> {
        let entry = |(key, stored): (Bytes, Bytes)| Entry {
            database: Database::of(&key),
            key: unqualified(&key),
            item: item_of(&stored),
        };
        match self.ask_cell(id, cell, BackupRequest::Page { from, to, after }).await? {
            BackupReply::Page { items, last } => {
                let bytes = items
                    .iter()
                    .map(|(key, stored)| key.len() + stored.len() + STRING_OVERHEAD_BYTES);
                let mut encoded = Vec::with_capacity(bytes.sum());
                items.into_iter().for_each(|item| entry(item).encode(&mut encoded));
                Ok((encoded.into(), last))
            }
            _ => Err(BackupError::Unavailable(cell)),
        }
    }

    /// Has `cell` note that a shard's file is saved. Given none, it lists those that are.
    pub async fn saved_shards(
        &self,
        id: BackupId,
        cell: CellId,
        shard: Option<ShardNumber>,
    ) -> Result<BTreeSet<ShardNumber>, BackupError> {
        Ok(match self.ask_cell(id, cell, BackupRequest::Saved(shard)).await? {
            BackupReply::Saved(shards) => shards,
            _ => BTreeSet::new(),
        })
    }

    /// Tells the cells that it can reach that the backup is still wanted, and that it may be resumed after
    /// a silence of so many `seconds`.
    pub async fn keep_backup(&self, id: BackupId, seconds: u32) {
        let request =
            if seconds == 0 { BackupRequest::Keep } else { BackupRequest::KeepFor { seconds } };
        self.tell_cells(id, &request).await;
    }

    /// Tells them that it isn't. The others give it up by themselves.
    pub async fn end_backup(&self, id: BackupId) {
        self.tell_cells(id, &BackupRequest::End).await;
    }

    async fn tell_cells(&self, id: BackupId, request: &BackupRequest) {
        self.spawn_all(id, self.stocked_cells().into_iter().map(|cell| (cell, request.clone())))
            .join_all()
            .await;
    }

    /// It fails as soon as one cell does.
    async fn ask_cells(
        &self,
        id: BackupId,
        requests: impl Iterator<Item = (CellId, BackupRequest)>,
    ) -> Result<Vec<(CellId, BackupReply)>, BackupError> {
        let (mut asking, mut replies) = (self.spawn_all(id, requests), Vec::new());
        while let Some(reply) = asking.join_next().await {
            replies.push(reply.expect("asking doesn't panic")?);
        }
        Ok(replies)
    }

    fn spawn_all(
        &self,
        id: BackupId,
        requests: impl Iterator<Item = (CellId, BackupRequest)>,
    ) -> JoinSet<Result<(CellId, BackupReply), BackupError>> {
        let ask = |(cell, request)| {
            let client = self.clone();
            async move { Ok((cell, client.ask_cell(id, cell, request).await?)) }
        };
        requests.map(ask).collect()
    }

    async fn ask_cell(
        &self,
        backup: BackupId,
        cell: CellId,
        request: BackupRequest,
    ) -> Result<BackupReply, BackupError> {
        let (control, started) =
            (Control::Backup { id: REQUEST_ID, backup, request }, Instant::now());
        loop {
            match self.ask_needed_leader(cell, &control, ANSWER_WAIT).await {
                Ok(Notice::Backup { reply: BackupReply::NotYet, .. })
                    if started.elapsed() < STILLING_MAX =>
                {
                    sleep(ASK_AGAIN_AFTER).await;
                }
                Ok(Notice::Backup { reply: BackupReply::Refused(lapse), .. }) => {
                    return Err(BackupError::Refused(cell, lapse));
                }
                Ok(Notice::Backup { reply, .. }) if reply != BackupReply::NotYet => {
                    return Ok(reply);
                }
                // A removed cell never answers again, and its part went with it.
                _ if self.is_removed(cell) => return Err(BackupError::Refused(cell, Lapse::Ended)),
                _ => return Err(BackupError::Unavailable(cell)),
            }
        }
    }

    pub(crate) fn is_removed(&self, cell: CellId) -> bool {
        self.map().cell(cell).is_some_and(|it| it.stage == CellStage::Removed)
    }
}
